# One tenant's admin token was shown the others' names and quotas

**Who found it.** A tester of the clients, a model.

**How it showed.** While etcd was away, `rangewell recover` with a token for `chat` alone, and an empty ledger of its own, printed another namespace's name and quota. By reading, the same token could fence the pool.

**The cause.** Any `admin` token could call the roll, whose answer has the whole map and the nodes' quotas.

**The fix.** A roll call needs `admin` for `'*'`, or the secret. Filtering the answer would have been worse: a recovery would then write a ledger without the other tenants' quotas.

**The other messages that are newer than `af5ea743`,** each read for what it shows and does:

| Message | Verdict |
| --- | --- |
| `ObjectCall`: `MOVE` and `SHED` | Steps of a resize, which one namespace's admin could send for its own keys. They now need `'*'`, as the resize does |
| `ObjectCall`: the other kinds | Scoped by their key |
| `Resize`, `NodeRoll` | Needed `'*'`, or a server |
| `ClearShard` with a prefix | The server refuses one that lacks the namespace's slash |
| `GetMap` and its pushes | The map without quotas and admissions |
| `Description` | Figures of reuse only for the token's namespaces, beside the totals |
| A manifest's `pinned_ms`, a placement's `fate` | Only of a version or key that the token may read |

A tenant's admin may still drain a node or forget a process, as SECURITY.md says.

**The cost.** An operator who recovered with a narrower token needs another.

**The test.** `OnlyTheAdminOfEveryNamespaceRecoversOrResizes`.
