# A stranger reads the documents

The reader was a model that had only the repository, at `14ca9b1c`. It began at the README, wrote its answers from the documents, and then checked them against the source.
It built nothing and ran no pool, so all that follows comes from reading.

## Stale placements, and a meta server's death

Its answer: a read names a version, which a node serves only if it has both that version and a lease. A remove waits until every holder has dropped the version or lost its lease, and the client checks the writer's checksums.
When a meta server dies, cached placements keep working, and lookups go to the standby. After 2 s the server is expelled, and the standby reads the log, attaches the nodes and opens the shard. Changes and misses wait for that.

That was right in outline. These were not:

| It believed | The source says |
| --- | --- |
| Only `accept_expired` is served without a lease, as `metadata.md` said | So is another node's copy (`AnswerHandler::Find`) |
| The checksums always come from the meta server | It may give only their digest, and a holder the rest (`Shard::Grant`) |
| A version is wholly random | It has 72 random bits, after a hash of the namespace |
| Nobody renews leases during a takeover | Polls do. They were described only for an outage of the ledger |
| The standby is asked after 20 ms | After 20 to 150 ms, going by the usual wait |

## Adding a policy

It wrote a least-frequently-used policy in a scratch copy. The interface and the example were easy to find. The policy, and its assignment to a `node::Config`, passed `g++ -fsyntax-only`.
The edited `servers.cc` was not checked, since it needs generated headers.

- It expected a flag. There is none, and no page said that `RunNode` is where a real node gets its `Config`.
- It counted calls of `Read`, which is wrong: a long read makes many, and a report of many reads makes one.
- It missed that a replica which is chosen for a disk leaves the policy, and so loses its count.
- `Search::mark` is a namespace, and the glossary's only *mark* was a log's.
- Its policy sheds young spares, and can evict a new object that is being read, against promises 13 and 15. **`policy.h` still says** that a poor policy "costs hits and nothing else", and names neither promise.

## Disks, listing, expiry, clearing and quotas

The README's table led to listing, expiry, clearing and quotas, whose commands and calls matched the source. Nothing in it led to giving a node an SSD.

| Page | Said, or left out |
| --- | --- |
| `README.md`, `guarantees.md` | "Objects live in memory only" |
| `SECURITY.md` | "It has no quotas". That a disk's file keeps its bytes only until the node starts again. Its `admin` lacked `forget` |
| `operations.md` | "Only etcd has anything on disk". Not that quotas go with a ledger if the meta servers restart too, that the check of `--memory` ignores disks, or that `down` leaves their files |
| `architecture.md`, `guarantees.md` | That a node which crashes comes back empty |
| `read-and-put.md`, `scaling.md` | That only absent nodes cause tombstones |
| `managing.md` | That testing for a key needs the right to write. Not how to choose the namespace |
| `glossary.md`, `performance.md` | Nothing of ttl or clear in the first, or of disks in the second |

These pages are mended. Promise 6 was left as it is, though its causes of a miss do not name a stalled drive, which the source counts as damage.
