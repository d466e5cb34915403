# Clearing a prefix

## The problem

A chat service must erase one user's state, with the force of a clear, and may erase thousands of users while some node is away. A clear of a namespace logs one tombstone, the hash of `namespace/`, and an owner tests each inventory's key against that.
Two things do not carry over to a prefix. The owner does not know which prefixes to hash. And when the log overflows, a tombstone is kept only if a [receipt](receipts.md) has its hash, and receipts have only the hashes of whole keys and of namespaces.

## Options

| Option | Why not |
| --- | --- |
| A tombstone for each key that the pass finds | It misses what is not in the index: an unknown node's replicas, an old disk's, and those that have only receipts. It also logs in proportion to the objects |
| The prefix's bytes in the tombstone | Up to 400 bytes where 16 were, users' names in the ledger, and no help with receipts |
| Only prefixes that end in a slash | Simple, but `keys(prefix)` takes any, and a caller would expect the same |
| Keep every prefix's tombstone while its namespace has a receipt | Sound, but a dead node that nobody forgets would stop all erasing after about 15,000 users |
| At an overflow, void the namespace's receipts | That is the loss of other keys which we must avoid |
| A receipt for each of a key's folders | Keys like `kv/model/HASH/rank0` would have two or three receipts each, and an absent node would have room for a half or a third as many objects |

## The choice

The tombstone has the prefix's hash, its length, and its namespace's hash. An owner hashes a key once for each length in its namespace. That costs nothing in namespaces without such tombstones, and a limit of 256 bytes bounds what a hostile tenant can make it cost.
The hash is of a slash and the prefix, which is no key. Otherwise a remove of the key `a/` would end `a/1`.

Receipts name a key's first folder as they name its namespace. A prefix's tombstone is kept through an overflow only if its folder had a receipt when it was logged, and has one now.

- A prefix that is a whole folder has a receipt of its own, so the receipts' budget pays for its tombstone. There is no limit on those.
- Any other is a *guest*. Guests may take a quarter of the log, and the next is refused. The first design counted all of them, whether or not a receipt needed them. But the log is trimmed only when it is full, so an untroubled pool would have refused its 15,001st for ever.
- Receipts of an earlier release have no folders, so such a cell stands for every folder, and meanwhile every prefix counts as a guest.

The worst case is one receipt more for each object, if every key has a folder of its own.

## Checks

`tests/model/receipts.cpp` has prefixes in a quarter of its 100,000 seeds, and finds an ended version back without the new rule. The model came after the code this time. A story has an earlier release's receipts, which the model lacks.
Taking the prefixes' share of steps from the removes at first hid the need for another rule, `EndWhenLanded`, so they come from the unrelated changes instead.

A reviewer found that one tenant's 300 clears took all of a shard's 64 jobs, and made another's time out. A namespace now has four.

## Open

- Each clear passes twice over the whole index, which is in the order of hashes. One of 11 keys among 100,000 took 0.42 s, in one run on a busy machine.
- Each logs one or two tombstones in every shard. So it turns the log over as 256 removes would, which matters only to a node that has no receipts.
