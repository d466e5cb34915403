# Long after a power cut or a wipe, each restart of a meta server stalled puts for 5 s

**This bug is open in part.**

**Who found it.** A tester of the operator's tools, a model.

**How it showed.** Puts took 5.3 s, and lookups of absent keys were *unavailable*, in every rolling restart until `forget absent`. `217af9ec` does it after a wipe.

**The cause.** The log counts on an absent node whose keys nobody knows. A server that has only just begun to hear nodes gives such a node 5 s to find it.

**The fix.** A renewal says whether the nodes have had that long to find its server. Another server that hears exactly the same nodes takes its word, if it has seen that renewal change within half a second. An older one could be a dead server's.
My first thought was to fail `/readyz` for those 5 s, but a server takes its shards back at once, so they would have stalled all the same.

**The test.** `NorDoesItWaitForNodesToFindItLongAfterAWipe` failed on 8 seeds of 8 before.
After a wipe, the tester's script now has a longest put of 0.06 s.

## Still open

After a reboot it has 2.1 s. The absent node has a name there, and a new server also gives the others 3 s to say that they hear it. One other's word does not speak for a third.
`ButItStillWaitsToLearnWhetherOthersHearAnAbsentNodeWhoseKeysNobodyKnows` shows it.
