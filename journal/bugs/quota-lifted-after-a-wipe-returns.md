# A quota that was lifted after a wipe returns, and evicts

**This bug is open.**

**Who found it.** A tester of the fixes, a model.

**How it showed.** One of two meta servers was paused. etcd was wiped, and the other restarted, so the pool served with no quotas. The operator set a larger quota and then lifted it, and put 100 objects. When the paused server woke, the old quota of 1 MiB was back, and evicted 84 of them.
`217af9ec` does not do that: this came with [the fix for lost settings](settings-lost-in-a-wipe.md).

**The cause.** `SetQuota` in `meta/ownership/settings.cc` notes a lifting only once some server has restored its settings. Until then `RestoreSettings` keeps only the quotas that exist. By reading, that window has no end.

**The fix to try.** Note each change while the settings are lost, even a lifting that changes nothing.

**The test.** No test yet.
