# One old etcd disk overwrote the recovered ledger

**Found by.** A tester of the operator's tools, a model.

**How it showed.** etcd was started empty and recovered. One member then came back with a disk from before that, won the election, and replaced the others' data. With a young log it led and committed nothing.

**Cause.** The same settings give a new cluster the old one's ids, and its terms begin again. The guard started a member as soon as a majority served, without comparing their logs.

**Fix.** Two parts.

- The guard holds back a member whose log is ahead of the serving majority's, by term and then by index. Only such a log can win an election, and in one history none stays ahead.
- The manual and the chart give each new cluster its own `--initial-cluster-token`, by which etcd itself refuses the old disk.

**What only the token covers.** The guard lets the old disk in once the new cluster's log has passed it, and it is then a member that differs. After a power cut of all members nobody serves, so the old disk may go first.

**Dropped.** Having the guards choose a random token at a founding. An empty member must learn it from the others, and a running etcd does not tell it. Joining as `existing` needs a version that a cluster without a quorum has yet to decide.
That would also have ended today's recovery from one disk of three. This was reasoned, and not run.

**Tests.** `ALogThatIsAheadOfAServingMajorityIsOfAnotherCluster`, and the tester's script in both forms, which keeps the old token.

**Cost.** One more call to each member when a guard surveys them.
