# vLLM in the caller's process could not sleep, and never saved its last requests

**How it showed.** In a review of `d553a18`, `LLM.sleep()` raised `RuntimeError` on a healthy pool.

**Cause.** A save begins with one step of the engine, and its pages come back with a later one. Such an engine takes no step once
`generate` has returned.

**Fix.** `vllm/in_process.py` takes one more step when the last request has ended, which begins the saves without waiting for them. Before the
cache is emptied, it steps until they have ended. Saves that are still queued at shutdown are no longer cancelled.

Several ranks under an external launcher are now refused. By reading, each has its own scheduler, and they would not stay in step.

**Test.** `test_an_engine_in_process_saves_and_sleeps_and_every_way_to_its_weights_is_noticed`, on both releases.

**Cost.** One empty step at the end of each `generate`. Not measured.
