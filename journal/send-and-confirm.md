# Sending without a copy, and then confirming

## The problem

[Taking the loans away](bugs/loans-outlasted-their-connections.md) halved the speed of `full`. The node's copy into the socket, and the zeroing of the socket's pages, were over half of its time.
A lent page can be read by the kernel at any later time, and a reader on the same kernel can keep it for ever. So three things had to hold: no reader accepts reused memory, no socket shows another namespace's bytes,
and a stalled reader neither keeps a put out nor holds memory without bound.

## The design

The reader opts in. It acknowledges a chunk when it has taken all of it, and the node responds. The response is copied, lies after the body, and is written only while the pages are pinned. So the node can still hang up and take the pages at once.

- A failed check also waits for the confirmation. Otherwise every hang-up would count as damage.
- A chunk that is cut short loses all its bytes. The scheduler still learns the rate from it, and the rest of that read asks for copies, so that a bad link cannot lose the same bytes again and again.
- Relays do not opt in, since they pass each part on as it comes.

## Whom to lend to

| Option | Outcome |
| --- | --- |
| Tenants too, with slabs kept apart by namespace | No leak, but no bound. A slab that changes hands gets new memory, and one byte in a tenant's pipe keeps 2 MiB of the old. The node cannot tell a container on its kernel from another host. **So a pool with a secret copies** |
| Every socket of a pool without a secret | Bounded, but a socket shows another namespace's bytes. Its peers may read those anyway; the invariant says never |
| Always keep namespaces apart there too | Every pool of several namespaces pays for compaction, and old memory can be held again and again |
| **Lend while the node has seen one namespace** | Chosen. The second ends the loans for that run, and gets only slabs with new memory. Until then a socket holds nothing extra, and afterwards at most its one chunk's huge pages |

The cost is that such a node has at least 16 slabs, and always lists each slab's occupants. `MSG_ZEROCOPY` would serve tenants, and was not built.

## Figures

`916dc58` and the trial commit `a83369b` (its `turns.sh`) took turns three times on 32 AMD EPYC cores, for 2.5 s each, 5 s in `slice` and 1.5 s in `local`. The host was busy in the first turn and in part of the third, and several runs warned that the benchmark lagged.
No answer was wrong. All of these received through a buffer in the cache, which [was then dropped](transport.md).

| | Before | After | Floor, in the candidate's turns |
| --- | --- | --- | --- |
| `full`, reads/s | 292, 289, 277 | 294, 388, 400 | 402, 503, 542 |
| `full`, CPU-s/GB | 1.22, 1.14, 1.26 | 1.14, 0.93, 0.92 | 0.70, 0.63, 0.64 |
| The same with only lending switched off | | 1.25, 1.22, 1.23 | |
| `storm`, reads/s, copying | 10,010, 16,840, 16,280 | 12,920, 15,500, 18,300 | |
| `storm`, reads/s, lending | | 18,760, 20,530, 19,920 | 24,870, 27,210, 25,060 |
| `storm`, CPU-s/GB, lending | 2.03, 1.45, 1.51 | 1.21, 1.21, 1.21 | 0.90, 0.91, 0.96 |
| `single`, p50 in ms | 10.0, 5.6, 6.5 | 8.5, **7.7, 7.6** | 9.4, 8.6, 9.0 |
| `slice`, p99 in ms | 983 (231 failed), 85, 88 | 86, 57, 84 | |
| `slice`, CPU-s/GB | 2.39, 1.24, 1.35 | 1.13, 0.94, 1.17 | |

Lending by itself takes 9 to 25% off `full`. **No target is met:** `full` is at 1.45 to 1.6 times the floor's CPU, and `storm` at 0.75 to 0.8 of its rate. `cold`, TLS and Python were not timed.

An earlier prototype had found no gain for `storm`'s ranges of 10 KB, so I began with 512 KiB in ranges of 32 KiB. That was wrong, and the limits are now 256 KiB and 8 KiB. The trial used 4 KiB; nothing between that and 9.8 KB was measured.

## What went wrong

- The store listed a slab's occupants only in pools with a secret, so the first compaction for a second namespace crashed the node. A test found it before it landed.
- The simulator's probe for the arena's address was a second namespace, so at first no story lent anything.
- At first the second namespace shut the first out of its own slabs too, and a tester kept every put out with a few tiny views. Views can [still refuse the second namespace's puts](../docs/known-issues.md#others).
- A planted bug that believed parts early went unseen, until the stories took an answer in several steps. With the slabs not renewed, three tests in `tests/security/test_zero_copy.py` fail.
  With no confirmation, eight stories fail. That file's test of a paused real client has not been seen to fail in its present form.

## Where to go on

[The next page](large-reads.md) has what came of this, and lends to some tenants too.

Repeat the turns on today's receiver. Then profile the node: a `splice` that the socket takes only in part has pinned a whole megabyte, and is tried again at once. `full` with two chunks at once cost 1.03, 0.92 and 0.96, which is no gain, and `single` then took 16 to 22 ms, so six stay.
