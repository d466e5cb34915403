# The fixes of endings, revocations and callers

A model tested f1c4d479, a5b479c0 and 5a306580, as built at 47584a58, on real processes and two cores. *Before* is 9042ab2a.
It found no lost data, wrong byte or damaged memory.

Run a script from the project's root, as `.venv/bin/python journal/testers/library-fixes/NAME.py [--control]`.
It exits 1 for harm, 0 for none, and 2 if it did not reach its case.

## Finds

### 1. After `exit()` in a callback, a close ends no call

- **Promise:** "A callback may call `exit`", a close ends the calls in flight, and every call ends by its timeout.
- **What happens:** a global object closes its client, and joins a worker that is in a blocking call. The call never ends, and the process hangs. Before, it aborted.
- **Cause:** with `closed_by_own_thread`, `~Client` stops every loop and the timer, and returns before `EndCalls`.
- **To try:** set `closed`, and revoke every call in the table, before leaving the client in place.

### 2. Callbacks lose signals

- **Promise:** programs that followed the earlier documents keep working. All four of these did.
- **What happens:** `raise(SIGTERM)` in a `done` is lost, and so is its SIGPIPE. A process that it starts ignores SIGTERM. So does a program whose main thread has called `pthread_exit`.
- **Cause:** `io::SignalsBlocked` gives a full mask to the threads that run the program's callbacks.
- **To try:** unblock SIGPIPE, if the library's writes cannot raise it. Restoring the mask around callbacks would reopen the `sigwait` bug in that window.

### 3. After `exit()` in a callback, exit handlers' calls fail or hang

- **Promise:** exit handlers may use a client, and every call ends by its timeout.
- **What happens:** on the first I/O thread, the handler's put times out on a sound pool. On the timer's thread, its `Stat` with timeout 0 never returns. It was so before, too.
- **Cause:** the handlers run on that thread, which serves nothing more. `CallTable::Reject` needs the timer's.
- **To try:** end a blocking call on one of the client's own threads as *unavailable*, at once.

### 4. Five odd appends lose a revocation

Each needs a last line without a newline. Every plain `revoke NAME` that was appended held.

- `pool ID` after `revoke a` makes `a` valid again, with no error. It was so before, too.
- `"revoke a"`, with its quotes, after a remark is lost. Before, it held if the server saw the append.
- Three more are lost only if both parts reach the server at once: a secret after `revoke a` (two forms), and one quoted revocation after another.

`Revocations` splits a stuck name only before `revoke`, and keeps a quote that has no partner.

### 5. The prompts service answers a revoked token once more

Its next `/v1/match` or `/v1/models` gets 200, though the pool already refuses it. That match names no hosts. It was so before, too.
By reading, the answer comes from caches, and `Calls._hosts` drops the errors of `explain_many`.

## Every run

| Script | At 47584a58 | Control | Before |
| --- | --- | --- | --- |
| `close_after_an_exit_in_a_callback_ends_no_call` (1) | 3 of 3 hung | 0 of 3 | 3 of 3 aborted |
| `callbacks_lose_signals` (2) | 8 of 8 | 0 of 8 | 0 of 8 |
| `exit_handlers_fail_after_an_exit_in_a_callback` (3) | 3 timeouts and 3 hangs of 6 | 0 of 6 | The same |
| `revocations` (4) | 5 of 21 | 0 of 21 | 14 of 21 |
| `revocations --seen` (4) | 2 of 21, twice | | 1 of 21 |
| `revoked_token_is_answered_by_the_prompts_service` (5) | 3 of 3 matches and listings, and no pin | None | The same |
| `stress_endings` | Held: 4,585 closes and cancelled threads, 458,500 calls, 7 kills or pauses | Held | |
| `stress_endings --tls` | Held: 2,557 closes, 255,700 calls, 7 kills or pauses | | |
| `racing_endings`, and with `--tls` | Held: 216 exits, forks and signals in C++ and Python | Held | |
| `pending_cancel` | Held: 200 rounds | Held | |
| `prompts_callers` | Held: 72 calls, over IPv4, IPv6, mapped addresses and TLS | Held | |
| `tenants_commands` | Held: 0 of 16 commands showed another tenant. `'*'` resized and recovered | 5 of 16 showed it, as they should | |
| `reworded_remark` | Held: open clients work again | Held | |

Two earlier runs of `tenants_commands` failed for mistakes in the script: a wrong field, and a ledger that it did not delete.

## Leads

- From glibc 2.41, a second `exit()` waits for the first. Two callbacks that both exit should then deadlock with a global client, whose close joins the second. This machine has 2.36, where it held.
- In a forked child, a refused call's `done` may exit. A blocking call in an exit handler then joins the queue of `Refusals::Run`, which nothing drains.
- `exit()` in a signal handler, while the interrupted thread holds one of the client's locks.
- Without sock_diag, `OwnerByProc` looks for a mapped IPv6 caller in `/proc/net/tcp`. The prompts service would then refuse its own user's Java programs.
- `PossibleRevocations` is quadratic in a line's length, and runs each second while a file is refused.
- Not tested: a sanitized build, GPU loads, and the fixes of pins' owners and of a client with two pools, which had not landed.
