# Weights can change where a connector cannot see it

**How it showed.** The audit of `7113815` read the documents against the promises, and found two ways to wrong tokens that had only a warning.

**Code in the engine's own process** can reach the weights through a global variable or the garbage collector, and write to them. That makes no call that a connector could watch, and torch counts no version of a tensor
that is written in inference mode or through `.data`. Only reading every weight again before each load and save would show it, and a thread could still write just after that. So we know of no fix.

**A file system that is mounted over the model** after the engine has read it, and before the connector has, gives the old weights the new ones' name. Linux keeps no time for a mount. A plug-in could list the mounts as
the engine starts, but one that the engine's own first read causes, as with an automounter, would then keep it from the pool at every cold start. That was not built.

**Still open.** `test_so_is_code_that_finds_the_weights_without_asking_the_worker` and `test_a_folder_that_is_mounted_over_the_model_during_the_start_is_noticed` are expected to fail.

The mount no longer matters, since [the tensors that were loaded are what is named](../engines-loaded-tensors.md).

## A second attempt, at code that writes to the weights

A developer, a model, changed the seeded Llama in a real vLLM 0.32 in four ways. Each changed the tokens. Three checks were run before and after:

| Change | Torch's version counters | 16 samples of each tensor | A digest of every tensor |
| --- | --- | --- | --- |
| `weight.mul_(2)`, in inference mode | Seen | Seen | Seen |
| `weight.data.mul_(2)`, the road of vLLM's own loaders | Missed | Seen | Seen |
| 14 numbers, through `.data` | Missed | Missed | Seen |
| A forward hook | Missed | Missed | Missed |
| Any of the last three, undone before the next check | Missed | Missed | Missed |

The first row shows that the claim above about inference mode was wrong. Only 2.1 of the model's 11.5 MB could be checked at all, since the CPU's kernels keep the rest packed, out of Python's sight.

**No fix exists within a connector.** State that is computed between a change and its undoing is wrong, and no check before or after can tell. Protecting the memory would notice that on a CPU, but not a hook or a replaced method, which writes no weight.
The version counters would make the expected failure pass, and leave the usual way of writing unseen, so they were not added.
