# A put waits for saves

## The problem

A node saves the eighth of its memory that it would evict next, so that a put can take that at once. No put ever waited for a drive.
So whatever left less than a put's worth saved cost unsaved objects, beside a drive that had room and was fast enough. Testers, all models, found one way after another:

| What left too little saved | The fix at the time |
| --- | --- |
| [Reads took it back](bugs/put-after-reads-evicted.md) | Take replicas that a drive also has |
| [Copies took it](bugs/copies-took-all-that-was-saved.md) | Leave a 16th, then as much as the largest put of the last 10 s, then the whole eighth |
| Promotions took half of it, and a full drive saved nothing in its place | None |
| One put of 15 MiB into 128 MiB, since the relays' reserve counts as part of the eighth | None |
| [A flush that holds up writes](bugs/slow-flush-stopped-saves.md) for 200 ms | None |

Each fix guessed how large the next burst would be. No guess can be right for every burst.

## The rule

A put takes only the memory of what is saved, or of what the drives have declined. Otherwise it waits, and its writer may move it to another node as it does for any slow one.
It is one question, `Store::Disk::AwaitSave`, asked of each victim. The answer is no in three cases:

- No drive works: each rests, is held, or has hung.
- The drives stay behind: puts have waited 2 s in all since the drives last caught up. They have caught up when three quarters of what is outgoing is saved or declined.
- The put has used half of its time. So no put fails for a drive's sake.

A waiting node acknowledges every 50 ms. Without that, the writer took it for dead after 0.5 s, and sent the object again.

The memory of the largest recent put went with this. Copies still leave the eighth to puts: a drain that took each replica as it was saved would keep puts waiting, until they gave the drives up and evicted.

## Options

Only the first was built. The others were weighed on paper.

| Option | Why not |
| --- | --- |
| Count the time that puts have waited | Chosen |
| Count the time since a put first waited | At real size the drives need over 10 s to save an eighth again. A second short wait in that time would evict |
| A limit for each put | A stream of puts that is faster than the drives would be held to their speed for good. A cache should rather lose its oldest objects |
| Let puts wait for a tenth of the time | Slow flushes take more than that, though the drive keeps up |
| Refuse the put as *busy* | A pool of one node, or one whose nodes all meet the same burst, would lose the newest object to keep the oldest |
| Save more ahead | It only moves the size of the burst that loses objects, and keeps more in both tiers |

## Results

One run each, on real processes, with drives slowed to the speed that is shown.

| Case | Evicted unsaved before | After |
| --- | --- | --- |
| A burst of a 12th of memory after promotions, 40 MiB/s | 5 of the newest 340 | 0 |
| One put of 15 MiB into 128 MiB, 60 MiB/s | 4 of 300 | 0 |
| 9,600 objects of 16 KiB at 6 MiB/s, flushes of 200 ms that hold up writes | Some in earlier runs, and none in this | 0 |
| The same with flushes of 300 ms | 450 | 0 |

**The cost.** A put that outruns the drives by an eighth of memory is slower, where it used to evict. Under lasting overload, puts run at the drives' speed for 2 s, once.

**What is left.** A put still evicts a replica that is being sent, saved or not, if it can get no other memory. Promise 15 demands that.

## Tests

In `RoomTest`, from `ALargePutWaitsForSavesWithOrWithoutCopiesWhichThenGoOn` on, and the stories `WaitingForSaves`. The first replaces two tests: one of the largest recent put, and one that asserted the loss.
