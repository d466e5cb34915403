# Splitting the store, the command line and the Python module

A model's review of the code's shape named `node::Store` as its worst part: one class with about 90 public calls, split by file and not by state.
Any of its eleven files could change any of its members. The review also found two HTTP clients for etcd, and words with several meanings. No behaviour was to change.

## The store

| Option | Result |
| --- | --- |
| Parts that know nothing of the store, and return decisions | Not tried. Making room, trimming and shedding release the lock between victims and look again, so the loops would have stayed in the store |
| Parts that name the store's members as `store_.index_`, as `Store::Disk` does | Written first. Lines wrapped, the diff hid the moves, and nothing said what a part depends on |
| **Parts that list, as references, what they use of the store** | Kept. Most bodies moved unchanged, and each header shows its part's reach |

There are seven new classes: `RoomMaker`, `SpareOffers`, `QuotaAccount`, `Pinning`, `Expirer`, `UseReports` and `Resizer`. `store.h` only declares them, so it fell from 514 lines to 325, and a change to a part's header rebuilds only its users.

The separation goes one way. Neither the store nor another part can touch a part's state. But the parts are nested classes, so they can touch the store's, and `RoomMaker` uses most of it.
Leases and relays stayed in the store, though the review would move them to `Node`: shedding and making room ask both while they hold the lock.

| Check, against `97b29f29` | Before | After |
| --- | --- | --- |
| The trace of `rangewell-sim --seeds 300` | `500d99073518f1b0` | The same |
| Instructions for each `Store::Open`, under callgrind: 2 million uneven reads of 1,000 objects of 4 KiB | 3,565 | 3,547 |
| Its processor time, in five alternating runs on an overloaded machine | 651 to 1,077 ns | 671 to 795 ns |
| The help, and the answer to a bad flag, of all 27 commands | | The same bytes |

## The rest

- **etcd.** `HttpConnection` now connects, shakes hands and asks for both the ledger and the guard. Each keeps its own way to find a member, and its deadlines.
  Having the guard use `Member` itself would have changed behaviour: that knows no socket files, and keeps connections open.
- **The command line** is a parser and five groups of commands. They are headers, since each source file would compile CLI11 again.
- **The Python module** is `connection`, `caller`, `outcomes` and the definitions.
- **`OwnerLinks` was not split.** It still fills heartbeats and follows generations. Both use nearly all its state.
- **Words.** A *pin* is now only a client's, and a reader has a *reference* (`ObjectRef`, `DiskRef`). The public `View::pin` keeps its name. Memory that transfers occupy is *in use*, and no longer *held*.
  *Mark*, *view*, *member* and *floor* still have two meanings each. They are in messages, the public API or `base/ids.h`, where a new name rebuilds everything.
- **Code for old programs.** Most of what the review listed had gone, or reads stored formats. One branch was left: a placeholder for the drives of a node that does not say `blank_drive`. Such a node has another `kControlVersion`, and is refused.
- **Repeated lines.** `src` has no exact run of six lines among its 40 longest matches. `python` has two, both signatures.
- **Switches that are off.** `RANGEWELL_INSECURE` had no comment, and those of five others lacked a reason, a use or an entry.
