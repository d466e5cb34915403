# A read of a whole object returned only its first bytes

**Found by** a review of `d553a18`: with `version=` and `accept_expired`, Python's `read(key)` gave 1,000 of 5,000 bytes as a success. A buffer that fitted
a shorter replacement was refused, which a tester also found.

**Cause.** It took the size from a cached placement of one version, and read another.

**Fix.** The read always names the version whose size it uses. If that is not the one asked for, or is gone, or does not fit the buffer, it looks the key up afresh.
The command line already named the version that it had measured.

**Tests.** `tests/cluster/test_replaced_keys.py`, of which four cases about whole reads failed before.

**Cost.** A buffer that really is too small costs one lookup before the error.
