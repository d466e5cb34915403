# A quota that was lifted after a wipe returns, and evicts

**Who found it.** A tester of the fixes, a model.

**How it showed.** One of two meta servers was paused. etcd was wiped, and the other restarted, so the pool served with no quotas. The operator set a larger quota and then lifted it, and put 100 objects. When the paused server woke, the old quota of 1 MiB was back, and evicted 84 of them.
`217af9ec` does not do that: this came with [the fix for lost settings](settings-lost-in-a-wipe.md).

**The cause.** `SetQuota` in `meta/ownership/settings.cc` notes a lifting only once some server has restored its settings. Until then `RestoreSettings` keeps only the quotas that exist. By reading, that window has no end.

**The fix.** Changes of quotas are listed while the map's settings are lost too, and are made again when a server restores those. That may never happen, so until then the list keeps only the last 1,000 namespaces.

**The test.** `NorDoesOneThatIsLiftedBeforeAnyServerHasRestoredTheSettings` fails on all four seeds without the fix. The tester's script shows no harm.
