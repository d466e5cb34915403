# Small gaps in four fixes

**Who found them.** A tester of the fixes, a model, in one run each. A developer, also a model, found the last by reading.

| What happens | Cause |
| --- | --- |
| `rangewell secret` and `certs` abort under bad OpenSSL settings | They draw random bytes before any check of the library |
| `put_many(replicas=99)` returns its errors, and does not raise | Refusals are now returned in place even if all objects are refused, and this one looks like the pool's |
| Another user can make the chart's `preStop` hook skip the drain | It looks for the custodian's socket by name, whoever holds that |

## The fixes of the last three

| Fix | Test, which failed before |
| --- | --- |
| `secret`, `certs` and `up` check the library first. `up --secure` and `up --tls` aborted too | `test_nor_a_command_that_makes_keys` |
| Python refuses over 16 replicas as it refuses 0 | `test_put_many_raises_for_a_number_of_replicas_that_no_pool_allows` |
| The hook runs `rangewell custodian --check`, which asks as the node does. The kernel's list of sockets names no user. The old hook also missed a custodian under a substitute name | `test_a_pod_drains_though_another_user_has_its_custodians_name` |

That last test first passed without its fix: `rangewell_node_draining 1` is also in the metric's help text.
