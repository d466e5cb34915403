# History in etcd, and puts that were refused, evicted most of a pool

**How it showed.** A review of `d553a18`, with a quota of 64 MiB: refused puts evicted two thirds of 33,800 objects. And a tenant that stored nothing filled etcd with
history, which had another's puts refused and tens of thousands of its objects evicted.

**The cause.** As etcd filled, the namespace with the most *live* records was refused first, so whoever made the history went on making it. After 20 s of that
the budget fell from 60% of the quota to 20% at a stroke.

**The fix.** `meta/history_budget` counts what each namespace has written in the last second or two. One that has written over a thousandth of the quota is refused from 75%, and
sooner if its own writes would take etcd past 85% before the next report. The rest are refused only from 90%. So compaction cures history. If etcd stays over 75% through 20 s and three
compactions all the same, the budget falls by just the excess over 72%, and not again until another such trial has ended.

**The tests.** `HistoryThatAnotherTenantMadeRefusesNoQuietWriter` and `AFloodIsRefusedBeforeTheLedgerReportsIt` failed before. `RecordBudgetTest` covers the steps.
In the review's first script the pool now falls from 33,641 objects to 30,327 at the least. In the second, none of the victim's puts is refused, and none of its objects evicted.

**The cost.** A writer that outruns compaction is told *busy* more, where it used to make room by eviction: that script had 58,607 of 500,000 puts taken.
