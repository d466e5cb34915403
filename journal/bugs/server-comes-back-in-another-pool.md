# A meta server that came back in another pool answered its old pool's clients

**How it showed.** A tester killed one of two meta servers, and restarted it at its address with the `--ledger` of another live pool. Until they got a newer map, clients read the other pool's objects
(6 to 19 in a run), got false misses, and had puts acknowledged that landed in the other pool.

**The cause.** Only maps said which pool they were of. A call went to an address, and whoever was there answered it.

**The fix.** A call names the pool that it is meant for, and a server of another pool gives it an empty answer, which the caller takes as it would silence. That covers forwarded calls, and a standby's
too, which by reading could have mirrored the other pool's shards.

**The test.** `test_a_server_that_comes_back_in_another_pool_serves_none_of_its_old_clients` failed before. The tester's case had no wrong answer afterwards. `AForwardedCallIsNotAnsweredByAServerOfAnotherPool` fails on all 8 seeds if a forwarded call leaves the pool out.
If the standby's does, `test_a_standby_mirrors_nothing_of_an_owner_that_comes_back_in_another_pool` reads the other pool's objects (3 runs of 3).

**The cost.** Each call to a meta server has 10 bytes more. Not measured. After a wipe, a client that has yet to follow the new pool is told only that the server may no longer own the key.
