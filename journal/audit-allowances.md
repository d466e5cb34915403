# Narrowing the audit's allowances

[A review](tests-changed-by-the-later-fixes.md#the-checkers-older-allowances) found that the audit excused more than the promises do. A model narrowed these. The self-test has a new case for each but the third.

| Allowance | Now | Other options |
| --- | --- | --- |
| A miss while drives move | Only once the old node has restarted | |
| A damaged drive excused its node's other drive | The audit looks for each object's first word in the damaged file, before and after the damage | Naming the drive in the replica log would have taken the product's word for it |
| A kept replica counted twice if a drive had it too | With drives, the node's count of replicas must equal its log's, at a moment when the log does not grow | The node does not say how many are in both |
| *Busy* from a pool that is well was only counted | It is a violation, but for a put in a full pool and in an overload. That found [a bug](bugs/hurried-reads-refused-puts.md) | Going by the scenario alone would blame the product for a machine that others overload. So a control's stall counts as an overload too, and on a busy machine this check says little |
| A node that missed any change which the ledger lost could drop replicas | Only after `forget`, and in the five scenarios that lose 11,500 changes. `ledger_disks` and the four that restore a backup lost the excuse | In those five it still covers every shard, and not only those that overflow: the audit does not know a key's shard |
