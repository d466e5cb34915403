# `status` said `serving` when no put could work

**Found by.** Two testers, both models, in earlier rounds.

**How it showed.** With all nodes in one failure domain and two replicas, the pool was `serving`, and refused every put. With no node up, the JSON said so too.

**Cause.** `serving` went only by the shards.

**Fix.** Whenever the nodes that take puts span too few domains, the text says `not fully serving`, and the first advice says why. The field `serving` is false if no node is up.

**What remains.** The field stays true while some node is up, since puts that ask for fewer replicas work. `recover`, `drain` and users' scripts wait on it to mean that every shard answers.
It was first made false for a pool that has never had enough domains. Eight stories that begin with one node then never got started, as a user's script would not.

**Tests.** `tests/cluster/program/test_serving.py`.

**Cost.** None.
