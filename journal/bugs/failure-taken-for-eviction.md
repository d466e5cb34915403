# A lost replica was taken for an evicted one, and never rebuilt

**Found by** seeds 106793, 10100487 and 10100488 of `1cd2ffd`. An owner takes any replica that an attached node lacks for evicted, unless the index says that it failed. That flag was lost in two ways.

- **The put was not live yet.** A holder restarted or reconnected while the put waited for its tombstone. Its inventory named the failure, which was only noted for live entries. The other holders then committed.
  It is now noted for an entry in any phase but retirement. Story: `AReplicaThatIsLostWhileItsPutIsBeingLoggedIsMadeAgain`.
- **The entry was erased.** After a cold takeover the only known replica was found damaged, so nothing was left to index. An absent holder then came back with a sound one.
  An entry with a failed copy now stays while some node's inventory is unknown. Story: `ADamagedReplicaIsMadeAgainWhenTheOnlyOtherComesBack`.
