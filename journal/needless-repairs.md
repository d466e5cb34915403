# A repair that evicts needs a real loss

**The problem.** Restarting meta servers destroyed part of a full, idle pool, because new owners rebuilt every shed spare and the repairs evicted last copies. Neither checker saw it, since any
eviction excused a miss. They also let a last copy be shed for 7 s after its keeper had failed, or at any time after a pause, where [the guarantees](../docs/guarantees.md) say about 3 s.

**The choice.** A node's events say whether a put or a repair made a replica, and which of them an eviction or a shed made room for. Both checkers count each version's real losses, and each complete repair
uses one up. A repair that takes room when none is left is a violation, whether or not anybody misses the victim. A last copy may be a spare for 3.5 s. A quarter of the seeds, and all of `chaos`, keep the pool full.

**The figure.** With the meta servers of `1739568`, 298 of 2,000 seeds failed, 296 of them for a needless repair. In 135 s of `chaos`, 1,435 of the 1,906 evictions and sheds that repairs caused were needless, and no
other promise was broken.

```sh
build/bin/rangewell-sim --seeds 2000 --jobs 8 --max-failures 2000
build/bin/rangewell-bench chaos --seconds 135
.venv/bin/python tests/planted/plant.py repair
```

- **What is a loss.** A replica whose node crashed, drains, or was paused or cut off from its owner for 0.75 s; one found damaged; and one that its put never published. A meta server that is itself paused or cut off from
  everyone makes no node silent. A cut names the node, or it does not count.
- **A repair into free memory is never blamed.** It costs no object.
- **A repair that fails may be tried again,** and evict again, on the same loss.
- **Relays are not among the causes,** because a relay takes only free memory.
- **The other side.** The simulator's check of recovery used to skip any version of which a replica had ever been evicted. It now demands all its replicas but as many as were evicted.

## What it found

Two faults that nobody had listed, neither of which needs a meta server to fail. For a lease after a node had failed, its replica still counted as held, so the eviction of another was taken for that of a surplus, and was
rebuilt, again and again. And a replica that was evicted while its node's stream was closed was missing from the next inventory, which was taken for a failure. With only nodes failing, and with repairs into free memory blamed too, 274 of 3,000 seeds
made a needless repair. With the first fault patched, 1 of 4,000 did.

On the mended system, 540 s of `chaos` broke nothing, with 547 evictions and sheds for repairs. With a new owner that takes every missing replica for a failure planted, 99 of 500 seeds fail, and the benchmarks'
checker finds 94 needless evictions and sheds. With one that rebuilds nothing lost before its takeover, 105 seeds fail, and one round of `chaos` finds 20 objects short of replicas.

## Where the checks were wrong

The first version failed 5 of 20,000 seeds of the mended system for these reasons, and each is now allowed for.

- An owner that dies halfway through a remove leaves the object alive, with a replica dropped. The check of recovery demands that it be rebuilt, so it is a loss.
- An eviction is no loss, but the news of it can die with the node, or with an owner that had only just read it. If the node then fails, nobody can tell.
- A node that is cut off from the only server that could name a new one never reaches that one.
- A drain whose copy is evicted must make another.

We first gave a spare another 3.5 s after any second fault, since an owner takes 3 s to notice a silent keeper and a node as long to notice a silent owner. The spares' lease makes that needless. With no allowance at all, 2 of 30,000 seeds
failed: the keeper had lost power, and its last pulse arrived late, behind a cut or at a paused owner. So the simulator counts from when that pulse arrived.

## What is still excused

A loss that was never repaired, because its node came back, excuses one later repair of that version. The benchmarks' checker takes any sickness of a node for a silence. The simulator does not follow a hostile tenant's objects, so it does not judge their repairs.
