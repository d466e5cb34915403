# One failed read of etcd's metrics could evict records

**How it showed.** A review of `d553a18` found it by reading. If the first read of the quota failed, a server assumed 2 GiB for a minute, and its puts evicted whatever a larger pool had beyond that.

**The fix.** It asks again every half second, of each member in turn. After 10 s it still assumes 2 GiB, but only to refuse puts. It evicts nothing on a guess.

**The tests.** `EtcdLedger.AQuotaThatCouldNotBeReadIsAskedForAgainAtOnce` failed before. `RecordBudgetTest.AGuessedQuotaEvictsNothing` covers the rest.

**The cost.** A pool whose etcd never shows its metrics stops taking puts at 1.8 GiB, where it used to evict. Its log says why.
