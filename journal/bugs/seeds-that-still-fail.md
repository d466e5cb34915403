# Four of 162,000 seeds failed

**How it showed.** At `4ade420`, seeds 1 to 150,000 and 12,000 hard ones were run. A later commit moved the dice, so replay them at that one.

| Seed | The check says | What we know |
| --- | --- | --- |
| 2716 | A read ended as *corrupt*, though another node had the object sound | [Fixed](corrupt-with-a-sound-holder.md) |
| 125666, 141085 | A repair shed a spare, with no loss to make good | Two bugs, both fixed: [a forgotten registry](registry-deleted-too-soon.md) and [a replica set with one domain twice](one-domain-twice-in-a-replica-set.md) |
| 10005953 | A drain succeeded, though its node was not empty | [The check was wrong](drain-overtaken-by-a-cancel.md) |
