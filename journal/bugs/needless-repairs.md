# A needless repair can cost another object its spare

**Who found it.** The simulator, in runs by models.

**How it showed.** A replica that had been shed or evicted was rebuilt. At `217af9ec` these seeds show it: 1966, 3077322, 4006655, 13001185, 13005098, 13005733, 13008955, 13012732, 14001462, 15010534, 15015601, 15020641, 15023877 and 23002814.

**The causes.** A fixer, a model, replayed them all at that commit, six with prints of the replica set.

| Seeds | Cause | Fix, and its story |
| --- | --- | --- |
| 1966, 4006655, 13005733, 13008955, 15010534, 15015601, 15020641, 15023877 | The set grew again after a shed. A holder had returned, or a drain's copy was finished when its source seemed to stay. The next absence or drain was then repaired | The first fix was undone. [A narrower one](#a-narrower-fix-and-two-more-causes) covers most |
| 13005098, 14001462 | A put replaced a dead holder, and the newcomer shed while the dead one still had its place | A put that completes makes its holders the set. `ForTheEvictionOfAReplicaThatAPutWroteInPlaceOfALostOne` |
| 23002814 | A restart took the set from the disk, as it was before the shed | Kept memory has the sets that have shrunk. `AfterARestartOfANodeThatHasTheOtherReplicaOnItsDisk` |
| 13001185 | A copy that was committed twice kept its failed mark | Being held always clears it. No story: four tries did not reach it |
| 3077322 | By the prints, a drain began and a restart ended it between two of the check's reviews. So the check missed a real cause | None. The check is as it was |
| 13012732 | By the narration, the owner died as two copies were made, and both were evicted before the next owner came | Open, as below |

The three stories failed on all their seeds before. With growth forbidden for just the key in question, five seeds of the first row passed at `217af9ec`, and the other three went on to fail for another key.

**Wrong guesses.** [The first reading](../seeds.md#what-failed-at-01a94718) blamed an early repair after a takeover for 1966, and the check for 13005733.

**A bug in the second fix.** At first the holders became the set before they had confirmed. One that had just restarted was then named by its new run, so its loss passed for an eviction.
One of 4,000 hard seeds found that, and `OutlastAWriterThatAsksWhileTheRestartedHolderIsListed` failed on all its seeds before it was mended.

**The price.** Kept memory takes a byte more for each replica on a disk, and 8 for each member of a set that has shrunk.

## A fix that was undone

For the first row, only a put could make a set larger. A tester, a model, showed two ways in which a set shrinks with no eviction, and that rule made both last.

- A disk has the set as it was saved. After a cancelled drain and a graceful restart, the drained node was taken to have evicted its replicas.
- A node reports only the last 1,024 replicas of a held drive. A new owner took the others for evicted.

Each time, a later drain left 1,983 of 4,000 objects with one replica. That is worse than a needless copy, so a holder can rejoin again, and both scripts show no harm. Both shrinkings [have since been fixed](many-losses-pass-for-evictions.md).

## A narrower fix, and two more causes

Another fixer, a model, read the seeds that still failed. Each rule was then switched off and on in one binary.

| Seeds | Cause | Fix, and its story |
| --- | --- | --- |
| 20304368 | A drained node came back from its disk, and the set grew again after a shed | The owner counts the evictions that members report, and the set never grows over those. `ForAHolderThatWasReplacedAndComesAndGoesAgain` |
| 10300755 | The owner died as a drain's copy was made. The next one took that copy for a further member, in the middle of the draining node's inventory | A set grows for a holder only to the size of that holder's own. `ForADrainWhoseOwnerDiesAsTheCopyIsMade` |
| 50000271, 50000986 | Two holders' holds ended together, and the first to list its replica was copied before the second had | A repair waits for a member whose hold is being ended. `WhenOneHolderEndsItsHoldJustBeforeTheOther` |
| 10200820 at `38f5234e` | By the narration: a shard was handed over a second after a holder had started, which had yet to reach the new owner. The mirror knew its inventory, so its unknown run passed for a dead one | Such a run gets the usual grace. `ForAHolderWhoseRunTheNewOwnerHasYetToMeet` |

Unlike the fix that was undone, the first two let a set grow again after an eviction that was only inferred.

## A drain that is cancelled, and begins again

A fixer, a model, traced seed 40620833 of `e8f6672b` with prints of the replica set. An object had shed its spare, and its shard had changed hands. Its only holder's drain was cancelled while the copy was on its way.
The copy's node had shown no set, so the new owner took it for a member that the set had lost by mistake. The set grew to two, and the next drain made a second copy.

**The fix.** The owner notes the size of the set that it sends with a repair, as if the node had shown it. The node's next inventory would say the same. It takes no memory and no message.

**The test.** `ForADrainThatIsCancelledAsTheCopyIsMadeAndBeginsAgain` fails on all 4 seeds without the fix. With it, the seed passes at `e8f6672b`.

## Three causes in the closing run

A model traced these with prints of the replica set. Each story failed on all its seeds before its fix.

| Seed | Cause | Fix, and its story |
| --- | --- | --- |
| 20742546 | A node lost power, and came back from its disk with an old set. Its former run still had its grace, so the new run took an evicted member's place, and the former one was then replaced too | A member that is away gives its place to a holder in its own domain. `ForAnEvictionThatANewOwnerSeesJustAfterTheOtherHolderHasLostPower` |
| 25740109 | A node started from an old disk, and dropped a shard. From then on no eviction of anything put in that epoch was believed, unless it was reported. One fell into a takeover | What a new run drops before its first inventory was in no set, so it notes nothing. `ForAnEvictionInATakeoverByANodeThatHadStartedFromAnOldDisk` |
| 40744721 | A node gave a repair up, and another node made it. The first one's offers went on, and it shed a spare some tenths of a second later | Offers end with their repair. `ARepairThatHasBeenCalledOffTakesNoMoreSpares` |

For the second, a stamp in place of the epoch would also cover nodes that drop a shard in mid-run. It was not built, since it changes labels and reports.

## Still open

The manual now [lists these](../../docs/metadata.md#lost-or-evicted) as the rule that a doubt counts as a loss. The opposite rule [was tried](#a-fix-that-was-undone), and left half of a pool's objects with one replica.
Repairs that take only free memory would cost no spare, but a full pool would then make none.

A replaced holder that returns to a new owner still makes the set grow, since only the old one had the report. `ButThereStillIsOneIfThatHolderMeetsANewOwner` shows it.

If only [a holder that was away](stale-holder-tells-of-a-mended-loss.md) is left to tell a new owner, a loss is made good twice.

An eviction that no live process knows of looks exactly like a loss. A crash likewise brings back the set that a disk has. `ButThereStillIsOneIfANodeDiesBeforeItCanReportAnEviction` and `ButThereStillIsOneAfterACrashOfThatNode` show these. These were rejected on paper:

| Option | Why not |
| --- | --- |
| The keeper strikes a spare off the set when it says yes | The spare often stays after all, and its real loss would not be made good. Evictions ask nobody |
| A node evicts only once the owner has heard | A full node could take no put during a takeover |
