# After a wipe, a server that had been paused put a lifted quota back

**Found by** a tester of the operator's tools, a model.

**How it showed.** One of two meta servers was paused while a quota of 1 MiB was lifted and 100 objects were put. etcd was then wiped, and that server reached it first. The quota was back, and evicted 84 to 90 of the objects.

**Cause.** The first server to join wrote the settings that it remembered, however old, and the others adopted them. My fix for [settings that were lost](settings-lost-in-a-wipe.md) had left that as a known cost, without seeing that it evicts.

**Fix.** The map says from which `quotas_revision` its settings were put back, and a server that knows a later one puts that back instead. Quotas that were set or lifted since the wipe are listed, and stay as they are.
Comparing revisions is not enough, since a quota evicts within a second. So no quota is enforced until 11 s have passed and every server of the remembered map is back, or has been gone for 10 minutes.

**Tests.** `AQuotaThatWasLiftedDoesNotReturnAfterAWipe`, and the tester's script.

**Cost.** After a wipe in which a meta server stays away, namespaces may exceed their quotas for 10 minutes. If the only server that knew of the lifting has restarted, the old quota still returns: nothing is left that could tell.
