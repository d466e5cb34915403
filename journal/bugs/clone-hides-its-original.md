# A drive that was once cloned is not awaited when it is left out

A tester, which was a model, found it on the real programs at `6fb0be1d`. It breaks the promise that a moved or cloned disk costs nothing.

## How it showed

A drive was cloned to a second node, and both filled with their own objects. The original was left out for 35 s while other keys changed.
`status` said nothing, and in two runs it lost 88 and 89 of about 108 objects. Without the clone it lost none.

## The cause

Both drives keep one id for good, and `NamedDrives::Update` takes that id as present.

## The fix

The log names an id once for each drive that has it, and a drive that is present accounts for only one of those names (`Unaccounted`). One that appears at a new address while the old one's node is down has moved, and takes its name over.
A new id was weighed. Every segment and summary on the drive carries the id, so that would need a second one in the label, and an order from the pool.

**What is left.** If the clone and the original have never run at the same time, the pool cannot tell the clone from a move. The original is then an old copy.
That is a policy. In one run a drive is cloned, and the clone starts while the original is away. In another the drive is moved, and a copy of it is put aside. The pool sees the same in both, and to await the other one would be to await every drive that ever moved.
No object is lost by it: while the clone runs it serves them, and once it has been away for a few seconds, its [receipts](../receipts.md) are good for the original.
`AnOriginalThatNeverRanBesideItsCloneKeepsOnlyWhatHasAReceipt` shows both.

## The tests

`OneThatIsLeftOutIsAwaitedBesideItsClone` and `OneThatIsLeftOutCanBeForgottenBesideItsClone` fail without the fix. The first version of the fix awaited a moved drive for ever, which `OneThatHasMovedIsNotTakenForAClone` showed.
