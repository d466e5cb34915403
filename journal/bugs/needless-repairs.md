# A needless repair can cost another object its spare

**This bug is open.**

**Who found it.** The simulator, in runs by models.

**How it showed.** A replica that had been shed or evicted was rebuilt. At `217af9ec` these seeds show it: 1966, 3077322, 4006655, 13001185, 13005098, 13005733, 13008955, 13012732, 14001462, 15010534, 15015601, 15020641, 15023877 and 23002814.

**The cause.** [seeds.md](../seeds.md#what-failed-at-01a94718) has several: a holder returns just before a takeover, a copy keeps its failed mark, a newcomer is shed before it joins the set, or the set names a holder that has shed. Most seeds were not looked into.

**The fix to try.** Turn each cause into a story. The second and the fourth are wrong state, so begin with those.

**The test.** No test yet.
