# The Python binding

Serving engines are written in Python, so most reads will come through the binding. It had to reach 0.9 of the C++
client's throughput, and keep the rule that a call's memory is left alone once the call has returned.

## The library's threads never take the GIL

The obvious binding calls Python from the C++ completion callback. I did not build it. A thread that waits for the GIL
stalls every other transfer on its loop, and an exiting interpreter kills a thread that asks for the GIL. Running the
blocking calls in an executor, the usual route to asyncio, would cost a thread for each call in flight.

So every call is asynchronous underneath, and leaves its news in a mailbox. A blocking call waits on that with the GIL
released. Under asyncio the mailbox rings one eventfd for each event loop. Two things follow that users can see:

- `on_progress` runs on the caller's thread, and may skip steps.
- The C++ API cannot cancel a call. Cancelling a task that lent its own buffers therefore takes effect only when the
  call ends. Raising at once would be memory-safe, since we hold a reference, but the caller might reuse a page that a
  late answer then overwrites.

`rangewell-bench full --against python --seconds 2 --rounds 3`, one run on 32 cores while a compiler had two of them:
570 reads/s from C++ and 598 from Python. I take the difference for noise.

## Where the bytes land

One 50 MB read from a local pool, median of 25, in the same conditions:

| Destination | ms |
| --- | --- |
| `into=` an array that is already in memory | 4.0 |
| None: new uninitialised `bytes`, advised to use huge pages (chosen) | 7.1 |
| The same, with huge pages turned off for the process | 14.7 |
| A new `bytearray(n)`, which Python fills with zeros first | 30.6 |
| 10,000 shuffled pages, as a list of `memoryview`s made for the call | 7.4 |
| The same pages as `Pieces` with an int64 table | 5.4 |

Page faults cost more than the transfer. `Pieces` is there for engines with paged caches, and for tensors, whose slices
cost more to make than a `memoryview`.

## One build

`pip install .` compiles the client by itself. `make` instead builds the module in the main build, and points `.venv` at
a folder of links beside it, so the client is compiled once and a sanitizer's build is one `PYTHONPATH` away. The price
is that `pip list` in `.venv` does not show the package.

## Under TSan

The first run failed four tests, none through a race in Rangewell. GCC 12's runtime reported glibc's freeing of a loaded
module's thread-local storage as a race, and two interpreters crashed when it tried to map 512 TiB. The sanitizer builds
now use static thread-local storage and turn that interceptor off, and nothing is suppressed. TSan also aborts when a
forked child starts threads, so the fork test is skipped there. The fourth was the tests' own reading of `/proc`, which
raised if a killed process vanished just then.
