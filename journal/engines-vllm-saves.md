# vLLM saves as the prefill goes

**The problem.** At `a42bcae` a request was saved when it ended, and not at all if its client left. A decoder behind a prefill engine hit 1 time in 8, since the answer left before the save began.

**Now,** with SmolLM2-135M on two engines, default settings, two replicas and prompts of 1,033 tokens: the decoder hit 8 of 8 with no gap, and as often with gaps of 0.05 and 0.5 s. Another engine got 1,024 tokens
while the first request decoded, and after its client had left. With 2,057 tokens the answer ended 17 to 152 ms after its token (median 76 of 7), which had taken 4.5 s on shared cores.

The options that were not chosen came from reading vLLM, and were not built.

## Keeping the pages

A save takes references of its own on its pages, and workers report its end by number. The other way is to use the request's pages and block in `handle_preemptions`, which lets
a slow pool stall the model. With references, vLLM frees and preempts as usual, we no longer share `finished_sending` with NIXL, and the special case for stop strings is gone.

A save is chosen as its step is scheduled, but sent with the next, and begins before that one runs. Every page that it names has then been written, even one that it found in vLLM's cache and
another request was computing. My first plan, to choose and send in the same step from finished tokens alone, had just that hole. Once another connector has loaded within a step, a save also waits
for its request's first token, since such a load may yet turn out to have failed.

`max_pending_saves` went from 16 to 256, since one step may end more prefills than 16. The limit of half the pages is what protects the engine.

## Making the decoder hit

| Option | Why not |
| --- | --- |
| Wait for the save in the worker | It stalls every request of the step |
| Tell the decoder what to wait for, in `kv_transfer_params` | A proxy need not pass those on |
| Keep the whole answer back | It delays the token, and 0.36 finds logprobs by an output's place in its batch |
| **Send the token, and keep back only the answer's end** | Chosen. On a busy engine the end leaves with a later step's output, so it can cost a step |

## 0.36's three hooks

`may_load_async` is true while a request has a match. `supports_transfer_polling` is true. `has_pending_block_frees` is true while a save holds an ended request's pages, but only for
`match_timeout`, or a paused pool would stop all decoding for `save_timeout`. What each gains was not measured: it is a step of a GPU.

## A reset of the pool

`reset_external=true` reported success. The pool can't remove keys by prefix, and a new salt would split this engine from the others without a word. So it now reports failure. vLLM
asks the same of a connector at each pause, and fails the pause on a refusal, so `pauses.py` tells the two apart.
