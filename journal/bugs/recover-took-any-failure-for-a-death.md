# `recover --yes` took a meta server that it could not reach for dead

**Found by.** A tester of the operator's tools, a model, by reading.

**How it showed.** Only a timeout made `recover` ask for `--dead`. A partition that gave "unreachable", or a go-between that hung up, got just a line in the plan, which `--yes` confirms.

**Cause.** Any quick failure counted as a refusal.

**Fix.** Only a refused connection does.

**Test.** `test_only_a_refused_connection_passes_for_a_dead_meta_server`.

**Cost.** A dead host on the same network, or a name that no longer resolves, now needs `--dead`, as the manual says.
