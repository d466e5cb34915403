# Telling routers what a host's node holds

**The problem.** Dynamo's indexer scored an engine nothing once its own cache had dropped a prefix, though its host's node still had it.

**The choice.** After each save or load, a thread matches the prompt and remembers its objects, with the engine's own event for each block. It then looks up 1,024 of them a second,
and publishes a block when it comes to or leaves a near node. Lookups count as no use, so they don't disturb eviction.

| Option | Why not |
| --- | --- |
| Publish at each save, and never remove, as Mooncake's connector does | A router would go on choosing a host that has lost the prefix. And a save's replicas may all go to other hosts |
| Have the node stream its evictions | It is prompt, and costs nothing when idle. But it needs a new message, with rights and limits, and a way to catch up after a gap |
| vLLM's `take_events` | It is called only after a step, so an idle engine would never withdraw anything. We use the scheduler's publisher |

None of those was built. The polling costs the meta servers up to 1,024 lookups a second for each engine, which has not been tried at scale.

**What Dynamo 1.6.1's indexer did** with events that we made up:

| Event | Outcome |
| --- | --- |
| Medium `CPU` | Scored in its `cpu` tier |
| `EXTERNAL`, `DISK` or `STORAGE` | Scored in its `disk` tier. SGLang's own host memory is `CPU_PINNED`, so ours is `EXTERNAL` there |
| `ownership` of "rangewell", as SGLang asks of a back end | Ignored, so we name no owner |
| `AllBlocksCleared` | Cleared every tier. So all that is near is published again after an engine empties its cache |

**A wrong guess.** The first test failed in both engines, and I suspected the events. The indexer had been started first, and logged a gap: it had not yet reconnected when they were sent.
The test now waits until it hears both engines.

**Not tested.** Two real hosts: the test has two nodes on one, told apart by `local_node`. Nor several ranks, adapters, or llm-d.
