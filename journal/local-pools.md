# Starting and stopping a local pool

Tests start dozens of pools at once, kill their processes, and restart them from `cluster.json`.

**Ports.** Binding port 0, closing it and passing the number on leaves a gap in which another launcher or any outgoing
connection can take it. Passing open sockets to the children closes the gap, but then `argv` alone could not restart
them. `up` instead keeps each port bound without listening, and sets `SO_REUSEADDR` only after the bind: other launchers
are refused, and the server is not. Ports come from below the ephemeral range, since a detached pool has nobody to hold
them while a server is dead. Only a pool without `--dir` asks for 7400 and up. If all did, a new pool would take a killed
meta server's port, and the old pool's nodes would join it. These were reasoned out beforehand; I did not see them fail.

**Stopping.** `down` looks in `/proc` for the recorded command lines and ignores the recorded pids, which a restart
makes wrong and the kernel reuses.

On 32 cores, `up --detach` took 0.3 s with SQLite and 2.6 s with three etcd members (one run each).

## What the first run of the cluster tests found

- `up` printed the ledger's warnings on standard output. All logs now go to standard error.
- `Connect` gave up at the first refusal, so a client that started together with its meta servers failed. It now tries
  until its timeout. The cost is that a wrong address takes that long to report: 3 s in the program, 5 s in the library.
- Nodes heard of a new meta server only in the answer to their pulse, once a second. The test started a second server
  and stopped the first within 0.3 s, and the nodes were left with nobody to ask. A meta server now tells its nodes
  whenever the members change.

## From nothing

In a root made by `debootstrap --variant=minbase` with only `make`, `git`, `sudo` and certificates added, as an ordinary
user on two cores, `make demo` installed 21 listed packages, built, and ran in 3 min 15 s. `pip install .` took 1 min 34 s
there.
