# Repairs were missed, made twice, or too late to save objects

**Found by** a review of `d553a18`. The stories are in `tests/sim/stories/repair_races.cc`, and each fails on all 8 seeds without its fix.

| What showed | Cause | Fix |
| --- | --- | --- |
| Made twice when the target's stream blinked | Only a finished copy had the 6 s of grace | One that is ordered has it too |
| Made twice when the target began to drain | The owner stopped counting it, and the node went on | The node gives it up |
| Never made, if a holder restarted before the commit and the owner died after it | The record named the holder's next run, which seemed to have evicted it | The commit names the runs that were chosen, and is refused if one is over |
| 143 s in place of 8, after many restarts | Each review put an object at the end of a schedule that only grew | Repairs wait in a queue. The script's 80,000 now take 9 s |
| Nodes restarted 4 s apart lost objects | A new owner waited 6 s, even for a node that had plainly restarted | Once every registered node has reported, a run that is unknown has ended |

Jobs that need a silent source now fail together, where each used to wait 1 s in turn. That has no test of its own.

**Cost.** A commit and its placement carry 8 bytes more for each replica. A repair whose target dies for good is made again after 6 to 9 s, and not at once.
