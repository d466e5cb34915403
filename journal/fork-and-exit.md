# One gate that a fork and an exit both wait at

**The problem.** A review found that Python crashed at exit if a daemon thread was saving (31 times in 40, with TLS), that a forked child could
hang in `connect` on a lock of OpenSSL's, and that a child's copy of a socket kept a dead parent's view open.

**The choice.** The library's threads hold a shared lock while they work (`io/fork_guard`). A fork takes it for its own length, and an exit takes it
for good. In the child, every descriptor of the library's is pointed at `/dev/null`. In Python, a thread that the interpreter ends inside our module is parked.

**The figure.** None of the review's 40 programs fails now. The lock is taken once for each turn of a loop. In four turns each, `storm` gave
21,750-23,690 reads/s before and 22,580-23,180 after. `kestrel --hosts 32 --rate 2700 --seconds 12` took 27.5-30.4 CPU-s/GB before and 28.6-32.3 after:
the ranges overlap, but it was higher in each of the four pairs.

## Other ways, weighed on paper

- **`OPENSSL_INIT_NO_ATEXIT` alone.** It works only for the first user of OpenSSL in a process, and in Python that is usually `hashlib`. It does nothing for a fork.
- **A guard around each call of OpenSSL.** Hashes, random bytes, ciphers, handshakes and even a thread's end take its locks, and the next call to be added would be forgotten.
- **Closing every client at exit.** A daemon thread may be connecting just then, and would wake to errors that it prints.

The wait at the gate is limited to 2 s, because a C++ callback may be waiting for the thread that forks. Nothing can stop another library's thread from
holding OpenSSL's lock at a fork. So `Connect` does its work on a thread that it can leave behind, and fails a second after its timeout.

## The second crash at exit

Python before 3.14 ends a daemon thread with `pthread_exit`, which unwinds the stack. The binding caught that where it took the GIL back itself. But
it also runs Python code: iterators, `__dlpack__`, and `give_way`. A `catch` further out comes after the destructors in between have run without the GIL, and
nanobind calls `__dlpack__` from a `noexcept` function. So the module is linked with `--wrap=__gxx_personality_v0`, which lets `python/native/interpreter.cc`
stop the unwinding at the first of its frames, whichever that is.

Repeat it with `.venv/bin/pytest tests/cluster/test_exit_and_fork.py`. All its tests fail at `1739568`.

## What an independent attack found

Only the Python binding knew of forks. A C++ child that destroyed the client that it had inherited, or merely called `exit` with a static one, crashed or hung 10 times in 10. The client now knows its own process, and is left alone in any other.
It also found that after a connect has got stuck on its token file, each later fork takes 2 s. That [was fixed later](bugs/stuck-token-file.md).
