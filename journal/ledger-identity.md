# The ledger's identity

## The problem

A copy of a ledger, or a restored one, has the pool's own map, and is behind no mark that its own side shows. So two copies could both serve.
The only check was etcd's cluster id. `etcdctl snapshot restore` keeps that, and the revision, if it is given the same names and URLs. SQLite had no check.

## etcd

Each revision takes one entry of Raft's log, and some entries make no revision. So Raft's index less the revision, the *lead*, never falls. A restore keeps the revision and begins the log afresh.

| Option | Why not, or why |
| --- | --- |
| Fewer than 64 entries in the log (`new_log`) | It passes after a few seconds of use, and is true of a sound young ledger |
| The highest lead so far, in the map | It needs writes, and gains nothing: a restore's lead is about minus the revision, which is below the first as well |
| One figure from `Status`, with a tolerance | The index and the revision are not read at one instant, and a member may be 5,000 entries behind what it knows to be committed. A tolerance that large hides the restore of a pool that is some minutes old. Not built |
| **Two exact bounds** | Chosen. No constant |

- The upper bound is the committed index less the revision in one `Status`, which reads the revision first. It counts only if that revision has reached the page's, since a lagging member has an earlier lead.
- The lower bound, which is what gets recorded, is the applied index less a revision that is read afterwards. It is measured once, and again if the upper bound falls below it.

So a poll costs one more call, which one member answers alone.

`tests/ledger/identity_test.cc` polls each of three members without a pause, under writes that land and writes that are refused. No poll failed through a leader's crash, a crash of all, a defragmentation of each,
the replacement of every member, or a rolling upgrade from 3.4.16 to 3.4.23. A restore 20 writes after the record is seen, and so is a second one. **etcd 3.5 and 3.6 were not tried:** neither Debian nor conda-forge had them.

A restored ledger's lead climbs again, by one for each compaction and refused transaction. So a server must not go on merely because the identity has come to fit.

## SQLite

The id is a hash of the file's inode and time of birth. The inode alone is not enough, since ext4 gives a new file that of one just deleted. The device's number is left out, since it depends on the order of mounts.
Both stayed the same through a new bind mount and a new overlay mount, also for a file that the overlay had copied up. NFS was not tried.

`cp BACKUP ledger.db` writes into the old file, and keeps both. Only the nodes' marks show that, as with a machine's snapshot.
