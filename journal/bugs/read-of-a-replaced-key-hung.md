# A whole read of a replaced key hung while no owner could answer

**Found by** a tester of the core, a model: 24 of 24 reads timed out without the ledger's quorum, and 13 of 24 with one meta server cut off.

**Cause.** A whole read names the cached version, and starts over on a miss. The reader gave that miss only on a confirmed owner's word, and otherwise looked the key up for ever, even with `fail_fast`. So did views, and ranges past the end.

**Fix.** Any other answer is now borne out [as a stat's is](stale-stat.md): a holder must give the manifest under a lease. A standby that is behind names a version that no holder will vouch for, so it makes no false miss.

**Tests.** The stories `AReplacedVersionIsAMissWhileNoOwnerCanSaySo` and, for the false miss, `AStandbyThatIsBehindMakesNoMissOfANewerVersion`.

**Cost.** One more lookup and a round trip to a holder, on that path only. If no holder has a lease, the read ends as *unavailable* where it used to wait.
