# A cancelled remove, drain or quota went on, and undid later changes

**Who found it.** A tester of the clients, a model.

**How it showed.** With one meta server killed, a program gave up removes with `asyncio.wait_for`, and then put the keys. Of 200 acknowledged puts, 39 vanished. A cancelled `drain` or `set_quota` likewise overruled the call that took it back. `217af9ec` has it too.

**The cause.** The call kept trying for its whole timeout, and so found the later version. [The same bug in `clear`](abandoned-clear-removes-later-puts.md) had been fixed for that call alone: I should have looked at the others then.

**The fix.** The native scope that every Python method runs in now stops each change that it began, as a timeout would. That replaces the `finally` in `clear`, which a second Ctrl-C could skip.
Drains and quotas became ordinary operations, so asyncio needs no thread for them. A drain that has ended sends no further order.
Waiting for the call, as a put does, would have held a cancellation up for as long as an hour.

**The tests.** The last four in `tests/cluster/api/test_abandoned_changes.py` failed before. The first of them lost 156 of 300 puts.
