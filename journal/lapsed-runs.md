# A run that has left the roster is only behind

**The problem.** A run *lapses* ten minutes after another has answered at its address, or sooner if the roster is crowded. Changes then leave it no tombstones. If it was only paused, it stayed out when it woke, and all its objects missed until an operator chose between dropping them and reviving removed ones.
Its receipts could have proved them, but they belonged to an address, and ended as soon as the successor had caught up.

**The rule.** Receipts belong to a run. A lapsed run is behind every base, so it keeps each replica that has a receipt and no tombstone. That was safe already: a receipt is good for whoever brings its version.

## A node without receipts

| Option | Outcome |
| --- | --- |
| It is emptied, as any node that is behind | It deletes `StayOut` and the list of runs that an operator gave up. But a node that went together with every server would lose what it keeps today |
| It stays out unless each owner has an account for it | An account can be partial: its owner failed while writing it, it met the budget, or a cell was damaged. The rest would be dropped |
| **It stays out at the first replica that has neither a receipt nor a tombstone** | **Chosen.** It is exact, and needs one flag on the order to drop |

So a lapsed node drops only what is known to be dead, whatever the owners know. It may have served some shards for a moment before another's owner finds such a replica. It then lets its lease run out.

The node keeps "lapsed" as a sync stamp below every base, and not as a flag. Kept memory and reports carry that stamp already, and a sync or an operator's order replaces it.

## Whose receipts go first

A run that has been succeeded or has lapsed is *presumed dead*, once its drives are back with newer labels. Each owner works that out afresh, so nothing new is stored.

- Its receipts go before any other's, and it takes no other kind's room. Otherwise a crash loop would cost a sleeper its receipts.
- It ceases to stand for its drives, whose later runs have receipts of their own.
- They all go before a clear of a prefix is refused for want of room. Otherwise one old crash would refuse such clears for ever.

## The model

`tests/model/receipts.cpp` has lapsed holders. Without `LapsedAreBehind` an ended version is back, and without `LapsedStayOut` a lapsed holder is emptied.

## Cost

- Each crash of a node that held objects leaves up to one cell in each shard for each 1,024 of them. They stay until 1,024 cells or the budget are used, or `rangewell forget absent`.
- A shard's head lists its cells, so it grows by 4 bytes for each, to 4 KB. Each remove writes that head.
- A new owner logs every put until it has read the cells. Puts of the keys that they name always log.

## What is left

A node with no receipts still needs an operator after its ten minutes. So does one whose receipts were given up: over 1,023 later crashes while its own address was taken.
