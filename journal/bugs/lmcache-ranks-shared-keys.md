# Ranks on two LMCache servers had the same keys

**Who found it.** A tester of the clients, a model.

**How it showed.** An engine of two tensor-parallel ranks, with a server for each in `lmcache.mp.server_urls`, gave wrong tokens from the pool. There was no fault.

**Cause.** LMCache numbers the ranks of each server from 0, and expects the servers to share no storage. Both put their chunk under one key, and both then loaded the winner's.

**Fix.** Such an engine's keys get a mark that keeps them out of the pool, and it warns. LMCache's own levels work as before. With MLA all ranks hold the same state, so that is still shared.
A name for each server would keep the hits. But the scheduler sends one key to all its servers, so that would mean rewriting LMCache's calls, and it was not tried.

**Test.** `test_ranks_that_lmcache_gives_the_same_keys_on_two_servers_stay_out_of_the_pool`.

**Cost.** Such an engine gets nothing from the pool.
