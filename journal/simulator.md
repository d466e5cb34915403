# The simulator

## The problem

The promises are about what happens between steps: a lease that ends while a drop is held up, a ledger write that lands
after its owner was replaced. Real processes reach such moments rarely and never twice. The simulator runs the shipped
node, meta server and client on virtual time, so that a rare interleaving costs milliseconds and replays exactly.

## Choices

- **Simulate bytes, not messages.** The seam is a stream, so framing, short reads, full socket buffers and pins under
  slow readers are all real code. To keep that cheap, objects are at most 160 KB, except in one seed in a hundred,
  which has one of 4 MB or more so that reads are split. A seed takes 20 to 30 ms.
- **Check against the truth, not only against the history.** A checker that sees only calls has to allow any miss after
  any fault. This one watches the ledger and each node's store, so it knows when a miss had no excuse, and holds a
  read against the moment when the *record* changed, which is earlier than any acknowledgement.
- **Aim the faults.** Each seed uses a few kinds of fault, and 70% of faults strike within 50 ms of a put, a remove, a
  crowd, or a moment that an earlier fault made delicate. Even so, with a standby that granted full leases planted, none
  of 500 seeds failed: it takes three cuts and a remove on one key. Only a story caught it. `CutAroundKey` now makes those
  cuts together, and 14 of 500 fail.
- **Harsher than TCP in two ways.** A one-way cut lets the other direction flow for ever, and a machine that lost power
  never resets its old connections, even after it is back. A firewall can do the second, and it found bugs 7 and 11.

## What it found

The first 8,000 seeds on the first version of the core gave 65 failures. None was wrong bytes or a stale read. "Review"
means that reading the code raised the suspicion first, and a story or a seed then showed it.

| # | What went wrong | Found by | Fix |
| --- | --- | --- | --- |
| 1 | After `init --replace`, a write from a server of the old pool could still land, and delete a record of the new one. Its guard was a count that founding did not reset. | Review, seeds | Record writes are guarded by the membership too. |
| 2 | A server that had handed a shard on went on deleting that shard's leftover records, when its scan came back. | Review, story | The shard deletes them, so it stops with the shard. |
| 3 | With the ledger away just after a takeover, the lease for holders to turn up ran out before they had been asked. False misses followed. | Review, story | A node that is in touch and has given no inventory is waited for. |
| 4 | A repair whose stream closed was written off, though the copy was made. If the source then died, the record was deleted. | Review, story | It stays expected until the next inventory. |
| 5 | Two replicas in one failure domain counted as two, after a repair and a return. | Review, 5 of 8,000 seeds | Domains are counted. |
| 6 | A client with an old map took one cut-off server's word that the ledger had lost its quorum. It also went back to the map of a pool that was over. | 6 of 8,000, story | It asks every server for the map first, and takes another pool's only from a confirmed one. |
| 7 | A server that had just started called a put for 2 replicas *invalid*, since it knew no nodes yet. | 27 of 8,000 | The map keeps the most domains ever seen, and a young server says "retry". |
| 8 | *Corrupt* was said from a cached placement, though a sound replica had been made since. A read that waited on a silent holder never went back to a replica that had been rebuilt in place. | 3 of 8,000, story | One more lookup; damaged sources are tried again while waiting. |
| 9 | A node that lost power during a repair left its source pinned for 10 minutes, and a relay for 60 s. | 1 and 8 of 8,000 | Fetches of 10 s, resumed while they make progress. |
| 10 | A replica whose publication was confirmed after its version had been removed stayed in memory. | 1 of 12,000 | It is dropped. |
| 11 | After a node lost power, a put spent its retries on dead idle connections, one after another. | 2 of 12,000 | Silence closes them all. |
| 12 | A read that named a new version was told "replaced" on the word of a standby that was behind: a false miss. | 1 of 1,500 | Only a confirmed owner's placement can refuse a read. |
| 13 | An owner that no node knew of called every object lost after a lease. | 1 of 20,000 | The lease starts when the first node is heard from. |
| 14 | A drain dropped a replica in reliance on a holder that had lost power a moment before. | 5 of 12,000 | It asks the staying holders first. |
| 15 | A client with no map asked one server at a time, so a paused one failed its first read. | Story | It asks all. |
| 16 | As 11, for reads. The first guess was the retry budget; changing that left the seed's trace as it was. | 1 of 12,000 | 200 ms of silence closes them all. |
| 17 | As 4, for a publication whose confirmation was lost. The put was acknowledged after a repair, and when the known replicas went, the record was deleted though that one survived. | 1 of 100,000 | It stays expected until the next inventory. |
| 18 | The fix for 17 kept expecting a replica that had expired unpublished, so it was never rebuilt. | 1 of 100,000 | A refusal to publish ends the expectation. |
| 19 | A node's *busy* to a writer was never finished if its first write was short, so the writer waited. | 6 of 12,000 | It waits for room. |
| 20 | A put that had been told *busy* five times failed for good on one dead idle connection. | 2 of 12,000 | The first silence costs no chance. |
| 21 | As 11, for the search for a manifest. | 3 of 100,000 | A timeout closes them all. |
| 22 | A holder that had been away came back while the ledger was down, so it gave no inventory, and stayed written off. When the other replica went, the record was deleted. | 1 of 100,000 | Being heard from starts its lease again. |

The first 100,000 seeds made only 52,412 evictions, so runs with small nodes were given up to 40 keys. That made about 20
times as many, and found 19 and 20.

It missed one that `rangewell-bench chaos` found: a put whose commit was in doubt, and whose object was then read, removed and
replaced, returned *false*. The checker allowed exactly that, and no longer does.

Two more were fixed from review alone, with no failing run: a put could end as *busy*, "nothing changed", after an attempt
that may have committed; and after a takeover an object could be called lost while a surplus replica had yet to be reported.
The second was a wrong guess at the cause of 13. The seed failed exactly as before, and a trace of the copies' states showed
that the owner had never heard from any node.

## Where the test was wrong

Each of these was corrected in the test, not in the system.

- A put for more replicas than a just-started server can know of may be refused as *invalid*. The check now allows that only
  if too few domains had a node in touch. Fix 7 came afterwards, and leaves only a wiped ledger as the way to get there.
- The recovery checks began while a restore was still under way, or 0.4 ms after a cut had healed and before the server
  behind it had noticed. They now wait until every running meta server is a member and has the ledger's map, which also
  checks that each one rejoins.
- The story of the damaged replica expected the read to fail, but the pool rebuilt the replica within the read's deadline. It
  now demands success.
- The story of the crowd demanded 6 relays for 12 readers, which was a guess and no promise; two runs that were looked at made
  4 and 5. It now demands that a relay serves reads, and that relays cool.
- The story of the standby that is behind first left the reader without the old manifest, so it never reached the case.

A developer who had not made these corrections read the list and the checks afterwards, and accepted them, though the one about *invalid*
and the one about 6 relays ask less than before. One more, which let a refused put have had a record that was never readable, was undone:
the system was changed to pass the stricter check.
- A put at the end of a run could be *busy* only if there had been evictions, but 40 puts at once can fill small nodes without
  any. Now a crowded-out put is made again alone, and must succeed.

Once it was the other way round. The stricter check of refused puts failed 16 of 100,000 seeds, in which, as far as they were looked
at, a record had been written, never published, and deleted again. The check was loosened to allow that. Then the system was
changed so that it never happens, and the strict check is back.

## 100,000 seeds

`make test-seeds SEEDS=100000 JOBS=8` at commit df845ba: seeds 1 to 100,000, each with at least 200 calls and 3 faults. None failed.
It took 5 min 49 s, and the trace is `37ef333ed86d1b61`.

| Reached | Count |
| --- | --- |
| Calls | 34,783,573 |
| Faults | 670,379 |
| Virtual time | 932 hours |
| Takeovers (a member that owned shards was expelled or left) | 72,731 |
| Repairs, drains' copies included | 399,768 |
| Retirements | 2,124,593 |
| Relays | 129,649 |
| Evictions | 1,048,824 |
| Reads that succeeded, all compared | 12,803,103 |

It was the sixth such run, with fixes in between. The earlier ones had 1, 1, 17, 0 and 4 failures. Every change to the code deals
the seeds anew, and the fifth run found bugs 21 and 22 after the fourth had found nothing. So bugs that need one seed in 100,000 or
more may well remain. No run, from the first, showed wrong bytes, a stale read or a missed deadline.
A seventh run, at 2071bdf after one more fix, also had no failure, with 72,742 takeovers, 400,305 repairs and 2,125,563 retirements.

## Planted bugs

`make test-planted`, at commit 2655882. Each bug is one substitution in a copy of the tree (`tests/planted/bugs.py`), and gets the
stories and the 500 seeds of `make test`. All 17 were caught. So was an eighteenth, added later and run by
itself: the put that returned *false*, above (a story, and 1 seed).

| Bug | A story fails | Seeds of 500 that fail |
| --- | --- | --- |
| Acknowledging before publishing | yes | 498 |
| Acknowledging though a replica was not published | yes | 8 |
| A missing pin | yes | 0 |
| The reader skips the check of partly read parts | yes | 51 |
| The node skips the check of a write | no | 9 |
| A residue taken from the sent bytes | yes | 25 |
| A remove that doesn't wait: for a silent holder, for an earlier owner's leases, for relays | yes, each | 83, 18, 2 |
| An unguarded ledger write | yes | 95 |
| A standby that grants a full lease | yes | 14 |
| A missed deadline | yes | 467 |
| *Miss* from an owner that is not confirmed | yes | 5 |
| No allowance for clock drift | yes | 2 |
| A new pool that doesn't wait for old leases | yes | 2 |
| Bugs 4 and 17 put back | yes, each | 0, 0 |

No seed notices the missing pin, presumably because the reader's checksums turn reused memory into a retry. The story demands that no
check fails.

## Later runs of 100,000 seeds

Each change gives the seeds new meanings, so each run is a new search. Two of them found a bug, in one seed each. Both bugs were old.

| Commit | Result |
| --- | --- |
| `82b7427` | **Seed 72520 failed.** Just after a takeover only the damaged holder had reported, and a read said *corrupt* though the other was sound. A placement now says when holders may be missing from it |
| `21fedc6` | Passed |
| `9a8fac4` | **Seed 20657 failed.** A read that had sat out a cut raised the client's patience with silence to 6 s, and a later read waited out its deadline on a dead connection. One read now moves it little, and it ends at 500 ms |
| `2183ffc` | Passed, and so did `2e40e35` and `bfafdef`: 34.8 million calls, 670,029 faults, 79,139 takeovers |
| `4aa706f` | **Seeds 16282 and 93104 failed**, through a change of that day. Lost answers had taught the ledger's writer a timeout of about 2 s, and a client gave up on a commit after 1 s. The object was stored and evicted before it asked again. A client now waits for an owner that shows that it is alive (`55a53b9`) |
| `55a53b9` | **Seed 94897 failed, and the check was wrong.** It wanted an object readable 10 ms after its put had timed out, while the owner was still publishing it. Such a put now gets 100 ms, and must then be readable. A reviewer accepted that, and found a stale "denied" in `55a53b9`, since mended |
| `e0daecc` | **Seed 83077 failed:** memory was still held long after every key was removed. The bug was old. An owner notes one copy for each node, so a repair ordered on a relay's node overwrote the note, and if it failed the relay was forgotten. Relays used to cool before the check looked. No lease could name it by then, so no answer was wrong. The node now drops the relay |
| `bd2c06d` | Passed |

## Two false alarms

Both were open when this was written. [two-false-alarms.md](two-false-alarms.md) has the fixes.

Both are rare: over 100,000 seeds of the scheduler's code gave these two, and neither is among those of `make test`. A seed means something else after any change to the code.

**A drain's drop, crossed by a report of damage** (seed 217301 at `bbcb3fb`). A draining node was said to have dropped a replica for no reason. Two other nodes had confirmed theirs, and the
drop was ordered. Only then did a reader find one of those two damaged. The check allows for a replica lost while a drop is on its way, but remembers a damaged one only until its next look.

We made it remember any damage found since the drain began (`0e988b4`). A reviewer planted six bugs, and showed that this was weaker: it caught a drain that counts a replica known to be damaged on 12 seeds of 16,000,
where the old check caught it on 16. So we reverted it. The right rule needs to know whether the owner had heard of the damage when it ordered the drop.

**A miss behind a full link** (seed 5729 at `ce6379b`). A crowd read from a node whose link was 15 times slower, and 16.5 s of bytes were queued on that link. The node's pulses waited behind them, so it was silent for over
a lease, and its objects became misses, as the guarantees allow. The check counts only pauses and cuts as absences. The simulator's links also have no limit on their queues, which real ones have.
