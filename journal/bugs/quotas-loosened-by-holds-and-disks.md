# Two fixes let a namespace exceed its quota

**These bugs are open,** and no fix has been tried. They have no tests.

**Who found them.** A tester of the fixes, a model.

| How it showed | Cause | Fix to try |
| --- | --- | --- |
| With 30 replicas held, a namespace took 67 MiB under a quota of 4, and another tenant lost 450 replicas | A node that holds anything back counts nothing, so that held copies evict no live ones | Leave out only the held replicas |
| In a pool whose only disk had left, nine drains gave 22 MiB under a quota of 8 | Nothing clears `has_had_disks`, so every copy is uncounted | Clear it when the log names no drive |
