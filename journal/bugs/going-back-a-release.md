# Removed objects returned after going back to 0.1.0 and upgrading again

**Found by** a tester of the operator's tools, a model. A pool with disks or custodians went back to 0.1.0 on the same ledger, as the manual describes for a new protocol. Ten keys were replaced there, and ten removed.
After the second upgrade all twenty gave their old bytes.

**Cause.** 0.1.0 serves the same pool id and leaves the shards' logs alone. They looked whole, so the disks' labels and the kept memory were believed.

| Sign that 0.1.0 has served | Verdict |
| --- | --- |
| A shard's assignment has moved on without a log entry | Owners of ours also die before their first entry, and old logs do not have the number |
| Its registries or records are in the ledger | It deletes registries once their nodes are gone. Records also linger after a first upgrade. And every start would need another read |
| **Its servers have no domain, and the map names the members, and in order those that have left** | Chosen. It needs no read and no new field, so it also works for a ledger that `217af9ec` wrote |

**Fix.** If shards have logs, and 0.1.0's servers are the only members or the last to have left, a server founds a new pool with the same settings, as `init --replace` would. One stray old server among ours does not set that off.

**Tests.** The story `NothingIsKeptOnceTheFirstReleaseHasServedThePool` failed before. The tester's script, with the real 0.1.0, shows no harm with disks or with custodians.

**Cost.** Such an upgrade begins with an empty cache, as the changelog says, and serves after about 13 s.

**Not noticed.** A 0.1.0 server that is stopped within 2 s of its start, beside a crashed member of ours that it has yet to expel. It could serve only shards that had been given up.
