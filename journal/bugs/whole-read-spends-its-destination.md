# A whole read used its destination's iterator twice

**Found by.** A tester of the connectors, a model, by reading and then on a real pool.

**How it showed.** `read(key, into=[Pieces(pages, zip(offsets, lengths)), rest])`, of a key that had been replaced since this client last read it, succeeded with `pages` untouched and all the bytes in `rest`. With no room in `rest`, it raised `ValueError`.

**Cause.** A whole read first tries the version that it knows, and starts over after a miss. The first try had used the iterator up.

**Fix.** The binding draws on an iterator only in a large call. There a whole read now passes a stand-in (`_replay.py`) that keeps what it has given, and gives it again. That covers a range that is itself an iterator.
A first version also kept an iterator's failure, lest a second try take it for the end. Its test passed without it: such a failure ends the read, with no second try.
Making a list beforehand would do unbounded work outside the deadline, and on the event loop.

That stand-in made large reads late, and [was replaced](whole-read-frees-its-ranges-late.md).

**The price.** A large whole read into a list of ranges passes each through Python once more: 500,000 took 0.13 s, against 0.05 s (one run, on a busy machine). Tables, strides, small calls and reads of ranges don't.

**Elsewhere.** The other second tries are the binding's own, from a small call to a large one, which draws on nothing before it, and `kv`'s loads, which make their own lists.

**Tests.** `tests/cluster/api/test_one_pass.py`. The two that start over failed before.
