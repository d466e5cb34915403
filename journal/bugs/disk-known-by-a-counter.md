# Kept memory took one disk for another, and removed objects returned

**Who found it.** A tester of storage, a model.

**How it showed.** A node restarted three times with kept memory: without its disk, with a spare, and with the first again. Both disks had had as many labels. 33 of 60 removed objects were read again.

**The cause.** A disk counted as unchanged, and went unjudged, if its label had the incarnation and the number that kept memory named. A run without drives saved that number as 0, so one incarnation counted from 1 twice.

**The fix.** Kept memory has [each drive's last label itself](../drives-in-doubt.md#which-drive-is-it), and the objects in that have random ids. It stands in only for a label of the same drive and run. Any other is judged by the owners.
What 217af9ec left has no such label, so its disks are judged once.

**The same kind.** These were read, and match by something random: a segment and its summary (the drive's id and the run), a listing, a label's pool, and kept memory's incarnation.
A deposit goes by its node's port, but the first run there ends it, and the roster refuses it after another run in its seat. The later of a drive's two labels was chosen by a counter that the node gave all its drives.
Each drive now counts on from its own, which matters for one that is read late. A label's stamp can repeat only if epochs do, which is the ledger's matter.

**The tests.** `KeptMemoryTakesNoneForAnotherWhoseLabelHasTheSameNumber` and `AKeptLabelStandsInForOneThatFailedButNotForAnotherCopysOfTheSameNumber`.

**The cost.** A bit for each object on a drive, in kept memory. At the first restart after the upgrade a node counts what it lacks as lost, and not as evicted, so some objects are repaired needlessly.
