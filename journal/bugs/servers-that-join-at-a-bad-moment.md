# Meta servers that joined, or died, at a bad moment

| How it showed | The cause | The fix | The story |
| --- | --- | --- | --- |
| Lookups were *unavailable* for 2 s when a server joined just after another had died | The standby follows from the map, so the newcomer became it at once, with no owner to copy from | A client that a standby cannot help asks the member that stood by before, which keeps its mirror for 10 s. Delaying the join would not have covered a death just after it | `AServerThatJoinsJustAfterAnotherHasDiedFailsNoLookup` |
| A server that joined within 1.75 s of the only other's leaving was disowned | Neither map named the other, so the nodes took them for two copies of a ledger | A new server's heartbeats name the members that have left for good | `AServerThatJoinsJustAfterTheOnlyOtherHasLeftIsNotDisowned` |
| Reads stopped 10 s after the owner and the ledger died within a second of a new view | The standby adopted the view at once, and the nodes with their next heartbeats, so no poll had its three quarters | Every member is told at once. One round trip of that window remains | `ReadsOutlastTheLedgerAndAServerThatDieJustAfterAViewHasChanged` |

Before their fixes the stories failed on 8, 7 and 8 of their 8 seeds. In the first case the takeover is still cold, since the newcomer is the heir.
