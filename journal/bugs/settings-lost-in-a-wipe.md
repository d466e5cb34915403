# A wipe reset quotas and settings that a running server knew

**Found by** a tester of the operator's tools, a model.

**How it showed.** etcd was wiped while one of two meta servers restarted. If that one reached the new etcd first, the quota was gone, and puts got 2 replicas in place of 3. Nothing was logged.

**Cause.** A server put the settings back only into a map that had none. The restarted server's joining made empty ones, which the running server then adopted over its own.

**Fix.** A map that is founded in an empty ledger says that its settings are lost. A server that knows those of an earlier founding keeps them until it has put them back, and that clears the flag. Quotas that were set in between stay.
Having the founder write them was not enough, since the restarted server may be the founder. Restoring them whenever the founding differs was rejected too: the settings of a brief, empty ledger could then replace those of the real one.

**Tests.** `SettingsThatARunningServerKnowsOutliveAWipe` fails on all four seeds without the fix. It wipes twice, with and without `init`. The tester's script shows no harm in six wipes.

**Cost.** None in a pool that is not wiped. This fix alone let the first server that knew any settings win, [even with old ones](lifted-quota-returned.md).
