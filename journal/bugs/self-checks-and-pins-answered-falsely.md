# A pin's answer ignored a shorter ttl, and the self-checks failed falsely or left objects behind

**Found by.** A tester of the engines, a model. There was no script.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| `/v1/pin` said 3,600 seconds, and 6 s later the prompt matched nothing | Another request's `ttl` was on a shared object, and the answer only repeated what was asked | It gives the least time that any of the objects has left | `test_a_pin_says_when_the_state_expires_first` |
| `vllm.check --max-num-seqs=2` said "FAILED" | So few requests are never preempted | The check raises that limit, and SGLang's, to its eight requests. Neither is part of the identity | `test_the_check_passes_on_a_release_that_works` |
| `sglang.check` left 1,172 objects for ever | SGLang has no `ttl` | Both checks erase their salts as they end. They use three, and not about 25, since each erasure passes over the index | The same |

**The price.** A pin through the service asks the holders once more. A check that is killed leaves SGLang's objects until they are evicted.
