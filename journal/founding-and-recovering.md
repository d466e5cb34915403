# What surrounds `init` and `recover`

A server never founds a pool and never repairs a log. These are the choices that this left to the program, the SQLite file and the chart.

## Where the id is kept

| Option | Why not, or why |
| --- | --- |
| Derived from the secret | A secret is replaced, and the id must last |
| `rangewell secret` makes one up | `rangewell secret >> secret` would add a second. And whoever then runs a plain `init` gets another id than their tokens have |
| **`init --secret-file` appends the line `pool ID`** | Chosen. The line is only there on purpose, so a flag that disagrees with it can be refused |

A token has it after a dot in the secret's id, where an earlier client accepts any name. `up` leaves it out of its secret, which outlives `down` and serves the folder's next pool.

## SQLite

The file had each row twice, mended its first page bit by bit, and rebuilt its tables in place. All that went, and `src/ledger` is 210 lines shorter, though it has gained the identity.
It keeps the digest in the header and the check of neighbouring keys, and adds SQLite's `quick_check`. The whole file is checked as it is opened, and again after any failure.

**The cost:** one flipped bit used to be mended unseen. Now it halts the pool, at the latest when a server next opens the file. `AFlippedBitIsFoundOrChangesNothing` flips bits all over a file, and none gave a wrong page.

A server follows whichever file is at its path. Both of its connections close before either opens again, since SQLite shares the index of the write-ahead log within a process.
Only the poll, which asks for the identity, is told that the file is missing. Any other scan gets no answer, since an empty page would pass for a log without tombstones.

`recover` makes the new file only once the operator has agreed, so a mistyped path leaves nothing behind. Old files keep their second table, since dropping it would break a running server of the earlier release if `pool-id` were run beside it.

## Kept memory of another pool

A deposit ends with the first connection to it, and the custodian of an earlier release must go on working. So the node cannot look without taking. It takes the memory, reads its pool, and deposits it again.
The first version claimed the memory before the node's threads ran, so that nothing was served meanwhile. `test_a_write_that_comes_before_the_memory_is_back_takes_none_of_it` showed that a slow custodian then stalls the node's port.

## The chart

| Option | Why not, or why |
| --- | --- |
| An init container in each meta server's pod | It would found a pool in a wiped ledger at the next restart |
| A `post-install` hook | `helm install --wait` awaits the servers first, which await the hook |
| A Job at the install only | An install with a mistyped image, mended by `helm upgrade`, would never be founded |
| **A Job at the install, and at upgrades until one has succeeded** | Chosen |

## The upgrade

`up` of `af5ea743` ran a secure pool with disks, on each kind of ledger. Everything got SIGTERM, and this release's `up` resumed the folder in 4.2 s (SQLite) and 4.8 s (etcd).
The old client, with its old token, read all 49 objects, missed the removed one, and could put and remove. Every node had kept all its replicas.
