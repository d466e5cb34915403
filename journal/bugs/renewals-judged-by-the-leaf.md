# Four faults in how a server judged its own certificate

**Who found them.** A tester of the certificates' fixes, a model.

| How it showed | Cause | Fix |
| --- | --- | --- |
| The same certificate without its intermediate was taken up, and every new client was *denied* | Only the leaf was compared, so it passed for a change of the authorities | The whole chain is compared |
| So was an expired one, by a server that had started just before its first was valid | A check that had once failed excused any later failure | Only the same failure is excused, and never one of dates, as a second tester showed |
| A meta server whose authority had expired kept its shards | It looked at the dates of what it sends | It builds the chain as a peer does |
| Every `/readyz` failed for an expired cross-signature that no peer needs | The same | The same |

**The cost.** A meta server with TLS verifies its own chain a few times at each renewal of its membership.

**The tests.** Four in `tests/cluster/access/test_renewals.py`, one for each row, failed before.
