# vLLM's reset of running requests fails while saves are under way

**This bug is open.**

**Who found it.** A tester of the connectors, a model, who confirmed an earlier tester's lead.

**How it showed.** Beside six clients with new prompts, 19 of 21 calls of `/reset_prefix_cache?reset_running_requests=true` gave HTTP 500. Without the connector none did. No answer was wrong.

**The cause.** By reading: saves hold pages by references of their own, which preemption does not free. A pause waits for them, and this reset does not.

**The fix to try.** In `Pauses._free_and_reset`, drop the saves that have not been sent, and wait for the pages of the others.

**The test.** No test yet.
