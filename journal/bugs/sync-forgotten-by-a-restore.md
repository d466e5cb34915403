# A sync that a restore had forgotten hid a missed remove

**How it showed.** [The model's seed 10010015](../metadata-model.md#an-open-seed-10010015) undoes a remove that no node witnessed, which cannot be won. But its steps also undid a remove on the product, with three witnesses in touch:

1. A holder is absent, and the ledger is backed up.
2. The ledger is wiped. Only the holder is in touch, and the repaired log syncs it.
3. The backup is restored. Only the other nodes are in touch, so it is trusted.
4. The key is removed. Its tombstone raises the floor to when the holder left, in step 1.
5. The ledger loses that remove. The holder returns, above the floor, and keeps the key.

**Fix.** While a node is absent, a tombstone also raises the floor to the start of its own epoch, provided that every member has been synced in that epoch (`FloorToEpoch` in the model).
Absent nodes were below the floor already, and members are above the new one. Story: `ASyncThatARestoreForgotUndoesNoLaterRemove`.

It rests on epochs that keep up with the date. The simulator's did not, and with the fix the story still failed on 6 seeds of 8. It now asks for such epochs, as a real pool has them.

**That left a case open,** if every tombstone since the restore was logged before the owner had synced all members. After a cold takeover a put or remove waits for that anyway, so it takes a warm one.
[Histories in the marks](../doubt.md#in-the-product) have since closed it: the holder's epoch is in no other history, so it holds its replicas. `NorOneThatComesJustAfterAHandover` failed without that. Two other cures were rejected on paper:

| Cure | Why not |
| --- | --- |
| Raise the floor whatever the members' state | A pool that lost its servers and its ledger during a takeover's inventories would lose every object |
| Such changes wait until all members are synced or absent | One silent node would hold up changes to keys that it does not have, for 11 s after each handover |
