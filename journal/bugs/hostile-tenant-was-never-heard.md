# The simulator's hostile tenant had not been heard since frames got checksums

**How it showed.** `make test-planted` on `7113815` missed the hostile tenant's bugs, among them one that checks no namespace.

**The cause.** It made its frames by hand, in the old form, so every server hung up at its first bytes. Its story, its part in the seeds and
`tenant_fuzz` had passed without reaching their case ever since. The tests in `tests/security` were not affected.

**The fix.** It uses the library's own frame header, and also sends the fields of a put in doubt. Its story demands that it was denied some reads, and
stored some objects.

**The test.** `AHostileTenantWorksBesideAnHonestOne` again fails with each of three planted bugs. With none, it and 1,500 seeds passed.

**The cost.** None. What the runs of seeds and of the fuzzer between then and now say about hostile tenants is void.

**Another planted bug was missed** in that run: a registry that is deleted too soon. A later fix has a new server leave registries alone for 6 s, and
the stories used only new servers. `RemoveWaitsForAHolderThatOnlyAServerThatHasLeftKnew` fails on all 8 seeds with it planted.

**And so were two more.** A spare that outlasts its owner's ownership went unseen, since its story's heir now gives the shard back. `ASpareStopsBeingOneAfterAHandoverToAnHeirThatReachesAllButIt` is new.
An answer that is given to a new entry of the same version needs a sequence that only `tests/security/test_commits.py` has, so that file is now run for a bug that nothing else catches. One planted bug no longer compiled.
