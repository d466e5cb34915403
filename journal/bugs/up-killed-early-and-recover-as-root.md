# A killed `up` left processes behind, and root's `recover` made a file that the servers could not open

**Found by.** A tester of the operator's tools, a model.

| | `up --detach` gets SIGKILL as it starts | Root recovers a lost SQLite ledger of servers that have their own user |
| --- | --- | --- |
| How it showed | Six processes ran on, `down` found no pool, and the next `up` refused the folder | The pool stayed halted, however often it was run |
| Cause | `cluster.json` is written only once the pool serves | The new file was root's, with mode 600 |
| Fix | The plan is first written to `starting.json`, by which `down` and `up` go if there is no `cluster.json`. Clients still find only a pool that has served | A file that root makes gets its folder's owner |
| Test | `test_down_finds_the_processes_of_an_up_that_was_killed_as_it_started` | `OneThatRootMakesBelongsToTheFoldersOwner` |

Neither costs anything.
