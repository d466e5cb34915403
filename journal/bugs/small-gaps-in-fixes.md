# Small gaps in four fixes

**These bugs are open,** and have no tests.

**Who found them.** A tester of the fixes, a model, in one run each. A developer, also a model, found the last by reading.

| What happens | Cause |
| --- | --- |
| Two flipped bits in SQLite's page count keep a meta server from starting | Only one is put right there, so that a truncated file is not taken for a whole one |
| `rangewell secret` and `certs` abort under bad OpenSSL settings | They draw random bytes before any check of the library |
| `put_many(replicas=99)` returns its errors, and does not raise | Refusals are now returned in place even if all objects are refused, and this one looks like the pool's |
| Another user can make the chart's `preStop` hook skip the drain | It looks for the custodian's socket by name, whoever holds that |
