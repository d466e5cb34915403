# Trying it as a new user

Everything had been built and tested as root, on a machine with hundreds of packages. To see what that hid, I made a bare
root (`debootstrap --variant=minbase --include=sudo,git,make,ca-certificates bookworm`) with an ordinary user who has
sudo, cloned the project there, and ran the commands of README.md, CONTRIBUTING.md, SECURITY.md and docs/.

The README's two commands worked the first time. On 32 shared cores, with a package mirror close by, `make demo` took 67 s and
`make test` 163 s: 79 C++ tests and 238 others passed, and 2 that need root were skipped.

## What went wrong

| Found | Cause | Now |
| --- | --- | --- |
| `make bench` ended well, but without Mooncake: "Connection refused" | It needs `libnuma1`, which the developers' machine had | The package is listed, and the message has the end of Mooncake's log |
| `make` and `make test` left etcd and Prometheus enabled as system services; `make bench` installs Redis likewise | Debian's packages do that | Those that `make` itself installed are switched off, and it says so |
| `make test-engines` failed with "UnknownIssuer" | uv trusts only its own list of authorities, and this network has a proxy. A variable had hidden that | It uses the system's list |
| After a look at the status page, `down` and `up`, the page was no longer at port 7500 (3 of 6 times) | See below | 12 of 12 times it is |
| The README's Python printed `same: False` the second time | It put new random numbers under the same key, and the pool rightly kept the first | Its numbers are fixed, and its test runs it twice |
| The README's CMake gave warnings, and its install was refused | Its test added two lines that the reader did not get. No `sudo` | Both are in the README |
| Two of the six steps of "Installing" failed | `/etc/rangewell` did not exist yet, and `token` was given no secret. Nothing said how `status` and `etcdctl` find their servers | Rewritten |
| After losing etcd for good, `rangewell init` said "already holds a pool" | The meta servers had founded one. Had `init` been first, it would have skipped the wait for old leases, against [guarantees.md](../docs/guarantees.md) | The page says not to run it, and has steps for a restore |
| `etcdctl endpoint health --cluster` was content with two members of three | It leaves out one that has not started | The page says so |
| SECURITY.md's token was denied | It opens the namespace `chat`, which the example never used | It does, and git ignores the files that it writes |
| `rangewell-bench run` refused the example workload; `python` was not found | Its links are capped, which needs root; Debian has only `python3` | The commands are corrected |
| `make fuzz` warned for every file, and `make clean` missed two folders | A flag of gcc's; a list kept by hand | Both fixed |

**The port.** `up` reserved a port by binding it without `SO_REUSEADDR`, to keep other launchers out
([local-pools.md](local-pools.md)). But such a bind also fails for a minute after a server has closed a connection, and `up` then
silently took another port. Setting the option first would let two launchers have the same port. So launchers now exclude
each other by the name of an abstract socket, which also belongs to the network namespace and also ends with its process.

## The operator's steps

I ran three etcd members, two meta servers and three nodes at the page's addresses, in one network namespace, from the
files in `deploy/systemd`, with a secret. Beside the first three of these, one client put objects and checked reads.

| Steps | Result |
| --- | --- |
| Restart each etcd member and meta server; drain and restart each node; a refused drain; a cancelled one | 2,236 reads and 215 puts, none failed or wrong |
| Replace a dead etcd member, then a live one at a new address, and restart the meta servers | 3,767 and 275, none failed or wrong |
| Revoke a token, and change the secret in four steps | 3,077 and 254, none failed or wrong. The old tokens were denied |
| Restore a snapshot, and `init --replace` | Serving after 13.0 s. An object removed after the snapshot stayed a miss |
| Lose all of etcd, and start an empty one | Serving 13.2 s after it answered, empty |

## What else was run

These worked as written: `make lint`, `format`, `test-sanitizers`, `test-planted` (18 of 18), `test-seeds` and `fuzz` (both
shortened), the debug build of the program, `pip install .`, and the examples in engines.md (`curl` is not on a bare system).
So did every scenario of `rangewell-bench`, `check`, `merge` of two shares, both plots, and the scripts in `bench/scaling`,
at small sizes. I stopped `idle.py` after 80 s of its two minutes. The machine was overloaded, so their figures mean
nothing: a small `fleet` failed 1.3% of its reads, and `failover` squeezed into 30 s had a put outage of 9 s.

**Not run:** anything under Docker, Kubernetes or systemd, or on a GPU; changing certificates by hand; the tag `baseline`. With
no systemd running, I saw the three services disabled, but none stopped.

One false alarm: two examples failed with "the ledger has lost its quorum". I had run them at once in separate namespaces
that shared `/tmp`, so the second `up` could not see the first's processes, and cleared its folder.
