# A sound pool is not `serving` just after its map has changed

**Who found it.** CI, once. The second reader of changed tests, a model, traced it.

**How it showed.** In `test_a_token_opens_its_namespaces_for_what_it_allows`, a pool that had just started, stored an object and served it said that it was not `serving`.
The lead developer, a model, first made that assertion a wait. That would have passed a pool that stopped serving for up to a minute.

**The cause.** `DescribeOperation::Combine` counts a server's shards only if its map has the same fingerprint as the client's. Any change to the map alters that, even one that moves no shard, and another server may read it only at its next poll, up to 250 ms later.
A new pool makes such changes after `rangewell up` has returned: it notes which shards have had a log, and how many failure domains it has seen. So does a change of a quota.
`types.h` defines `serving` without that condition. Only the status is wrong, and only for that moment.

| Trial, on three cores | Not `serving`, though all 256 shards were served |
| --- | --- |
| New pools, polled from their first put | 4 of 1,054. In one, the servers had versions 8 and 9 of the map, with 128 and 256 shards logged |
| Of those, with 12 pools starting at once | 0 of 485. Load hides it: in all but one, the map was final before the first poll |
| New pools, polled once both servers had the final map | 0 of 915 |
| A status straight after a change of a quota | 1 of 20, and 3 of 20 with `217af9ec`. Without the change, 0 of 20 with each |

**A wrong guess** was `f98bdcad`, which had just changed that function. It does not touch `serving`.

**The test that failed** asserts `serving` at once again. Its fixture waits until every server has the final map, and does not look at `serving` for that. Every other test that expects `serving` was already waiting for it, after a start or a fault.

**Open.** `Combine` should compare only the pool and each shard's owner and assignment. That was not tried: `up`, drains and the simulator all wait for `serving`, and this was found in the round's last hour.

**The test.** `test_a_pool_is_serving_while_its_quotas_change` is an expected failure. It showed the harm in 5 runs of 5, within 10 changes.
