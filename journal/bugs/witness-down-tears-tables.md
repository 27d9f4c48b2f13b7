# Deleting a lost table tore transactions while their witness was down

**Found by** a model-run test of the fix for [lost ranges](lost-range-tears-other-tables.md).

**How it showed.** Transactions spanned three tables. The first lost its range for good, and the second was down for a while. The operator deleted the first. When the second came back, it had 13 transactions that the third had aborted.

**Cause.** A participant in doubt aborted as soon as the anchor's table was purged. The witness had the decision, but only ever told it, and was never asked.

**Fix.** Each prepare names the witness, which is the lowest key outside the anchor's table. Once that table has gone, a participant asks the witness as it would have asked the anchor, and waits for it if it is down.
The purge could have waited for every other table's ranges instead, but then any outage would hold up the repair.

That fix has since gone, with the witness: [the ranges now vote](lost-range-tears-other-tables.md).

**Test.** `txn.TestTablesAgreeWithoutTheirCoordinatorOrEachOther`.
