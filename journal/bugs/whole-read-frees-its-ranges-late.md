# A whole read into millions of pieces returned late

**Found by.** A tester of the latest fixes, a model, on a real pool. It came with [the fix of a spent destination](whole-read-spends-its-destination.md).

**How it showed.** A whole read into a `Pieces` with 4 million ranges from a `zip`, whose bytes came 40 ms before the deadline, returned 192 to 287 ms after it. G8 allows 50.

**Cause.** The stand-in that let a second try see the same ranges kept a tuple for each. They were freed one by one before the call returned.

**Fix.** The binding keeps the numbers that it has converted anyway, in one vector for each `Pieces` (`Destination`, in `python/native/loans.h`), and `_replay.py` is gone. A conversion that fails ends the read, so no half-drawn iterator is ever tried again.
The same case now returns 8 to 18 ms before the deadline, three times of three, on a machine with a load of 50. With no fault it takes 0.57 s, as a read of ranges does, against 2.3 s.

**Not chosen.** An `array` filled in Python would repeat the binding's checks and keep the slow pass. A first version kept tables too, which need no keeping and would have paid the price below.

**The price.** 32 bytes a range are held until the return. At the limit of 4 million, giving them back takes 20 to 30 ms of G8's 50 on that machine.

**Tests.** `test_no_python_object_is_kept_for_each_range`, in `tests/cluster/api/test_one_pass.py`, counts memory and not time: 9.7 MB for 100,000 ranges before, against a limit of 0.8. That file's other tests hold the earlier fix.
