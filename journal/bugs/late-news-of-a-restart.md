# A read did not wait for its only holder, whose restart was not yet known

**Who found it.** A model, when `test_a_rolling_restart_of_a_full_pool_loses_nothing` failed once under TSan on a busy machine.

**The cause.** A read waits for a holder only if a meta server says that it is restarting. It gave up after 130 ms of refused connections, which can be sooner than a stalled server reads the node's farewell. A model found that by reading, and the simulator shows it.
It is not proven to be what happened in that run, where SQLite was also locked for 12 s: without a ledger, a restarted node gets no lease.

**The fix.** While the server that answers still takes a holder to be up, a read whose connection breaks goes on trying, for up to 3 s (`client/lookup/late_news.h`). So does the search for a manifest. By then the server has heard the farewell, or counts the node as down.

**The test.** `AReadWaitsForItsOnlyHolderThoughTheNewsOfTheRestartIsLate`.

**The cost.** If all holders refuse a reader, and the owner is away or still hears one, *unavailable* comes after up to 3 s and not 130 ms. `fail_fast` is as before.

## Still open

The story at first delayed only the node's packets, and 3 of its 8 seeds still failed with the fix. In the one that was traced, the stream was reset before the farewell had arrived. The owner then sees a crash.
Waiting for every crashed node would cost each reader of a lost object 5 s. `AReadStillDoesNotWaitIfTheNewsOfTheRestartIsLost` shows it, with a stream that something else resets.

## The node's own close reset its streams

A node closed each stream straight after its farewell. An order that was on its way then drew a reset, and the server could lose the farewell. Once a new run proved nothing, that cost the node's keys 11 s at an orderly stop under load.
It showed when another change moved the seeds of `NothingWaitsForARunThatLeftOnlyItsDisks`. The node now keeps its streams until the servers close them, for 250 ms at most, so a stop takes one more round trip.
The test is `NothingWaitsForARunThatStoppedWhileOrdersWereOnTheirWay`.

The same move showed a fault in `AnOldCopyIsRefusedOnceTheLogHasComeRound`. It waited for a checkpoint above a stamp that was up to 100 ms later than the last drop, and a checkpoint moves only to pass a drop. It now removes another key after that stamp, and asserts the same.
