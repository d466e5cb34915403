# A drive that was once cloned is not awaited when it is left out

**Open.** A tester, which was a model, found it on the real programs at `6fb0be1d`. It breaks the promise that a moved or cloned disk costs nothing.

## How it showed

A drive was cloned to a second node, and both filled with their own objects. The original was left out for 35 s while other keys changed.
`status` said nothing, and in two runs it lost 88 and 89 of about 108 objects. Without the clone it lost none.

## The cause

The tester took this from reading the code, and nobody has confirmed it.
Both drives keep one id for good, and `NamedDrives::Update` takes that id as present.

## The fix to try

No fix was attempted, for lack of time. Give a drive a new id when two live nodes name the same one.

## The test

The story `OneThatIsLeftOutIsStillNotAwaitedBesideItsClone` asserts the wrong behaviour on all four seeds, and fails on each without the trigger.
