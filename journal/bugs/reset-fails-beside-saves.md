# vLLM's reset of running requests failed while saves were under way

**Who found it.** A tester of the connectors, a model, who confirmed an earlier tester's lead.

**How it showed.** Beside six clients with new prompts, 19 of 21 calls of `/reset_prefix_cache?reset_running_requests=true` gave HTTP 500. Without the connector none did. No answer was wrong.

**The cause.** By reading: saves hold pages by references of their own, which preemption does not free. A pause waits for them, and this reset does not.

**The fix.** The saves let go of their pages for the length of the reset, in which nothing is allocated, and then take them again. They go on, and store what was computed before it.
A pause does not do that: it must still fail if a save holds pages, since a sleep frees them. A reset beside a load would fail in the same way, by a limit of vLLM's own. It now answers `{"success": false}`, and preempts nothing.

**The option that was not taken.** Dropping unsent saves and waiting for the rest would need steps of the engine inside the reset.

**The tests.** `test_running_requests_are_reset_while_a_save_holds_pages` failed before, on 0.32 and 0.36. The tester's script now has 21 successes of 21.
`test_a_reset_of_running_requests_is_refused_while_a_load_is_under_way` first waited for a line that a held load never logs, and its mended form was not run without the fix.
