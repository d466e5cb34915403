# Spares were still shed after `--shedding off`

**How it showed.** Two testers restarted each meta server with the flag, as the documents say. Afterwards 96 of 420 older objects were shed to one
copy, and one node's crash lost 32 to 35.

**The cause.** The pool changes at the last restart. The servers that were restarted before had made spares again, and nothing took them back.

**The fix.** A change of the setting has every entry reviewed, and the review takes spares back. While shedding is off an owner grants no lease to
shed, so nothing is shed during a long review either.

**The test.** `TurningSheddingOffTakesEverySpareBack` failed before. Both testers' scripts now show no harm.

**The cost.** One pass over the records when the setting changes.

**A slip.** The first version of this fix also ignored the nodes' answers to those orders. A tester showed that drains then never ended, so the story now ends with one.
