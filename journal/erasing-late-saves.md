# A clear also ends what is still on its way

## The problem

A tester, a model, showed three ways in which an erased user's state outlived the erasure: vLLM saved a request a step after its client had left, SGLang under `write_back` saved pages whenever it evicted them, and engines read with `accept_expired`.
The fix had to serve `/v1/erase`, `rangewell clear --prefix` and `pool.clear(prefix=key_prefix(...))` alike, and a put that has timed out and lands later.

## What bounds a put in doubt

A put gets its stamp when the owner takes its commit, and a clear ends every older stamp. So for a clear the doubt ends there, and not when the put becomes readable.
But a commit can lie in a socket, a forwarder or a paused server for any time, and is good for as long as the nodes keep its replicas. Before that, a save can wait for any time in a paused engine or in SGLang's tree.
I found no time after which an erasure could be sure, and stopped looking for one.

## Options

None but the last was built, so there are no numbers for them.

| Option | Why not |
| --- | --- |
| Clear, wait out `save_timeout`, and clear again (the review's rule) | Every erasure takes over 10 s. It is in the service only, unless the client treats `salt-` specially. The eraser does not know the engines' timeout. A paused engine or a late commit beats it |
| The owner refuses all puts under a cleared prefix for a while | It breaks "a put that begins afterwards is never harmed", needs the log, and is still a guess at a time |
| A marker object, checked before and after each put | The marker is in another shard than the state, so a clear can pass between them. A writer that dies after its put leaves the state |
| A nonce in the marker, from which the keys are made | Late saves are unreachable, but still stored. Evicting the marker strands everything, and stored state would not load |
| **The put says how old its data is** | Built |

## The rule

A put may have an `as_of` (`src/client/dated_puts.h`). An owner refuses a commit whose data is older than a clear of its key, or than its own memory of clears. The connectors give the arrival of the request.
It needs no wait, no write to the ledger and no change in the eraser, so clients of earlier releases erase with the same force. A put without it sends the same bytes as before.

- **Clocks.** The writer takes a stamp from the answer to its Place, and moves it back by 1.1 times the data's age, measured after that answer. Sending the age with the commit would not do: a commit that is held up would look younger.
  `as_of` is a date and not a monotonic time, since vLLM's front end and workers may be on different hosts, and it is a point and not an age, since a process may be paused between computing an age and the call.
- **A clear is noted when it is stamped,** and not when its job begins. A commit between the two is newer than the stamp, and would stay.
- **Takeovers.** A new owner knows no earlier clear, and refuses all data that is older than its tenure. The log has the clears' tombstones, but trims them, and their stamps are on another clock.

Only salted state is put so. Shared state would lose saves at each takeover for nothing.

## What it costs

- A salted request that is running during a takeover is not saved in the shards that moved. Its next turn is.
- A request that arrives just after an erasure or a takeover, within a tenth of the time until its save, is not saved.
- A refused put has sent its bytes first.
- An owner keeps up to 32 KiB for each shard.
- Only the connectors use it. It began as a field of `PutOptions`, which was a feature, and changed that struct's size for programs that are already built. A program that saves through `rangewell.kv` itself must still end its saves before it erases.

## The model

`tests/model/late_puts.cpp` was written after the code, and not before it as it should have been. It finds a counterexample for each of the four parts of the rule when that is left out, and none for the whole.
