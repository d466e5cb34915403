# A rolling restart lost objects when its views outgrew a small drive's label

**Who found it.** A tester, a model, on the real programs. `217af9ec` has it too.

**How it showed.** With 1,024 shards and drives of 128 MiB, a rolling restart with 0.5 s between processes lost 51 and 65 of about 880 objects. With 10 s between them it lost none.

**The cause.** A label has each shard's mark, with all its views, and each restart adds views for about 8 s. Past 512 KiB no label was written, so all that had left memory since the last one was lost.

**The fix.** A label gives up detail until it fits (`node/restart/label_control`): first all but the last two views, then their servers, then the history, and last the witnesses. The stamps by which the drive is judged always stay.
A mark without witnesses makes a repair wait for an operator, and a repair prefers the fullest of equal marks. If only a shortened mark is left, a repair knows as little of the lost views' servers as if that node had had no disk.

| Other option | Why not |
| --- | --- |
| Larger labels | Their size fixes where every segment lies, so stored drives would not open |
| Compression | A new dependency, and the older release could not read the label |
| No limit on the label in kept memory | A crash would still lose the objects |

**The tests.** `FitsHoweverManyViewsARollingRestartLeaves` and `ThatHasNoRoomForWitnessesVouchesForNone`. Both fail with the bug planted.
