# A client goes over to another pool that has a former meta server's address

**This bug is open.**

**Who found it.** A tester of the fixes, a model.

**How it showed.** A meta server left its pool for good, and one of another pool later listened at that address. The two ledgers had the same name, as with containers that each see their own volume at one path, and neither pool had a secret. The first pool's remaining server was then away for 4 s. From then on its client read the other pool's bytes, and put objects there.
`217af9ec` stays with its pool: this came with [the fix for returning servers](client-forgot-meta-servers.md).

**The cause.** `Router::KnownServers` dials former members, with no limit on their age, when no member answers. `Router::ChangePool` takes any pool with the same ledger name for a successor.

**The fix to try.** Believe a former member only about the client's own pool.

**The test.** No test yet.
