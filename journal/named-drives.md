# Drives have names in the log

**Nothing on this page is in the product.** It is a design for step 3 of [doubt.md](doubt.md), which mends [the disk that is left out](bugs/disk-left-out-for-two-seconds.md). It has not been compiled or tested.

## The design

1. A node's heartbeat has the ids of its drives: those with replicas, held ones included, and the empty ones. A drive that has not been read yet is in neither list.
2. The log's head refers to one more list, of the drives with replicas. Each has the hash of its last node's address, so that `forget ADDRESS` still ends the wait. That is 16 bytes a drive, and the list does not change when a node restarts.
3. A named drive is *left out* if no node that `Checkpoints::OldestLabel` counts has reported it. The checkpoint then stands still.
4. A drive is struck off when a node reports it empty or says goodbye, when it is forgotten, or when the base passes the moment at which it was first missed. A repair clears the list, since it bars every label.
5. `status` names drives that have been left out for 5 s.

## Traps

- **`217af9ec` refuses a heartbeat with an unknown field that has a length.** So a server must say that it takes these, and a stream's first heartbeat names no drives. Its drives must count as left out meanwhile: covering them by address would let the checkpoint pass at any reconnection.
- **That release also sweeps the new list away.** A head whose list of drives is missing must not count as damaged.
- **A node that is up but not yet attached** may have brought other drives than those whose label it last reported.
- **The 15 s between checkpoints** must not delay the naming.

## The cost

A drive that is replaced or reformatted makes puts wait for the ledger, as an absent node does, until `forget absent` or until the log turns over.
