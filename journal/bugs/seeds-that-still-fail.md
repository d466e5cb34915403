# Four of 162,000 seeds still fail

**How it showed.** At `4ade420`, seeds 1 to 150,000 and 12,000 hard ones were run. A later commit moved the dice, so replay them at that one.

| Seed | The check says | What we know |
| --- | --- | --- |
| 2716 | A read ended as *corrupt*, though another node had the object sound | [Fixed](corrupt-with-a-sound-holder.md) |
| 125666, 141085 | A repair shed a spare, with no loss to make good | Not looked into |
| 10005953 | A drain succeeded, though its node was not empty | The node had been empty, and another operator's cancel overtook the report. The check may be wrong |

**Still open.** A timer that reads now set moved the dice again, so that 125666 and 10005953 pass. That did not fix them.
