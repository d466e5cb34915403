# `put_many` with large attributes ends late

**This bug is open.**

**Who found it.** A tester of the clients, a model.

**How it showed.** One call with 12,000 objects, each with 256 KiB of attributes, ended up to 286 ms after its deadline, and delayed other calls. With the same bytes as data it did not. A call with too many keys was refused 413 ms late.

**The cause.** By reading: attributes are copied (`python/native/module.cc`), and nothing limits their total. When the time runs out, the copies are freed on the caller's thread, with the GIL held.

**The fix to try.** Copy an object's attributes only when its put begins, or free them on another thread. Count the keys before converting them.

**The test.** No test yet: the case takes gigabytes, and is judged by the clock.
