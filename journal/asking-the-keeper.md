# A node asks the keeper before it sheds

**The problem.** A node shed spares under a lease from their owner, which listed the keepers that had fallen silent. The list had 64 places,
forgot a node after 10 s, and came up to 3 s late. [So healthy nodes shed last copies](bugs/zone-shed-last-copies.md).

**The choice.** The node asks the keeper, and sheds as the yes arrives. The leases are gone. The owner still picks the keeper, but a wrong
pick can now only waste memory.

## Why two holders cannot both shed

Suppose that A sheds on B's yes. B was no spare when it answered, so any question that lets B shed was sent after A's. Questions get later along
every chain of reliance, so there is no cycle, and the last holder stays. That needs a yes to count only if the asker has been a spare ever since
its question. The store has no counter for this: a spare that has been asked about is in its keeper's list, and any change of its role unlinks it.

The answer's life of 0.5 s, which drains already had, only limits what is shed just after a keeper dies.

## Keeping the round trip away from puts

| Option | Outcome |
| --- | --- |
| A longer list in the lease | Not built. It would still be late, and grow with the pool |
| Ask ahead, and keep the answers until a put needs room | Not built. An idle full node would ask for ever, and a kept answer is a lease again |
| A task that keeps a reserve free | Not built. It and the puts would each choose victims, and must agree on how much is on its way |
| **The put offers a spare where it used to shed one, and counts its memory as room** | Built. The victims are the same as before, and an idle node asks nothing |

The put takes its pages from the 3% that a full node already kept free for relays. If relays are using that, a node with spares keeps 1/128 free besides.
Only a put that outruns the reserve waits. After 0.1 s without an answer, a keeper's spares count as last copies, and only empty questions go to it until it answers.
A shorter wait would take a busy machine for a silent one, and evict last copies beside spares.

Any node may be a keeper, so the questions have a pool of up to 1,024 connections. The repairs' pool of 16 would cost a handshake for each shed in a large pool.

## The checks

The simulator used to excuse the shed of a last replica for 3.17 s after the keeper was last heard, and for ever after a ledger was replaced. It now
excuses 0.53 s from the keeper's loss. It no longer objects while every replica is *marked* a spare, since a mark alone sheds nothing, but still does if that outlasts
the faults. The benchmarks' judge allows 1 s in place of 3.5.
