# `recover --yes` proved nodes although a meta server knew better

**Found by.** The model of recovery, in an earlier round. It was a known issue.

**How it showed.** The only node that had recorded a remove was up for a moment, and was away when the ledger was lost. The others' roll looked full, so the operator's word proved them, and the removed object returned.

**Cause.** The proof went only by the nodes' marks.

**Fix.** Each server's roll has the last entry of the view log that it went by. If that is later than every node's mark, the operator's word is not taken, and the plan says why.

**Test.** `AServerThatKnowsOfAWitnessThatNeverServedOverrulesTheOperator`. It replaces a story that only looked for the question in the plan.

**What remains.** If every meta server has restarted too, nobody knows, and only the operator's word is left.

**Cost.** In that case the replicas need an order.
