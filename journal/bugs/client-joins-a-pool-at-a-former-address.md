# A client goes over to another pool that has a former meta server's address

**Who found it.** A tester of the fixes, a model.

**How it showed.** A meta server left its pool for good, and one of another pool later listened at that address. The two ledgers had the same name, as with containers that each see their own volume at one path, and neither pool had a secret. The first pool's remaining server was then away for 4 s. From then on its client read the other pool's bytes, and put objects there.
`217af9ec` stays with its pool: this came with [the fix for returning servers](client-forgot-meta-servers.md).

**The cause.** `Router::KnownServers` dials former members, with no limit on their age, when no member answers. `Router::ChangePool` takes any pool with the same ledger name for a successor.

**The fix.** A former member is believed only about the client's own pool, and is forgotten once it names another. My first fix only ignored its answer. The script then showed the client stuck for good: it asks one server at a time, and prefers one that answers.

**The test.** `test_a_client_does_not_go_over_to_a_pool_at_a_former_members_address` fails without the fix. The tester's script shows no harm.

**The cost.** After `init --replace`, a client follows only through a server that it was given, or a present member, as in `217af9ec`.
