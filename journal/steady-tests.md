# Tests that failed on a starved machine

CI was refused three times, on a machine whose host at times takes half of the processors. Each section gives the cause of one
failure, what changed, and why the test is as strict as before.

## A doctored record that the checker passed

`test_on_a_pool_that_evicts_each_miss_is_held_against_the_nodes_logs` takes the first miss of a run, deletes one eviction of its key from the
record, and expects the checker to object. Its puts began between 0 and 0.6 s, and its reads at 1.5 s.

With eight runs at once on one core, 13 of 24 failed as in CI. In each, the put of that key had been refused as busy (5), or was acknowledged only after the
read had begun (8). Such a miss needs no eviction, so **the checker was right, and has no hole here.**

The puts are now in the set-up, which runs them one at a time on so small a pool, and ends before the first read. The test also asserts that none failed.
The doctoring and the expected complaints are unchanged. Starved in the same way, 0 of 24 failed.

## An installer that aborted after its work

`make test-deps` once ended with SIGABRT in `packaging/conda_forge.py`, with no message and the packages installed. That would fail all of CI. Our guess, without a core
file, is that a thread of rattler asked for the interpreter while it shut down. The script now ends without that shutdown. A failed install still raises.
