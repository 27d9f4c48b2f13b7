# A transaction that waited for a dead range kept others from a free row

**Found by** a model-run test of the core.

**How it showed.** Two nodes of five were down, which took one table's majority. Transactions spanned that table and a row of a healthy one. A write to that row alone got 429 after 3 s, though the row was free. Its writers fell from 75 commits a second to 14.

**Cause.** A transaction that had once clashed on the row left its node's line for it only when all of its prepares had succeeded. So it stayed at the front while it looked for the dead range's leader, and those behind it never tried.

**Fix.** A transaction whose next try begins with a range that did not answer keeps no place in any line. If it clashes again, its age gives it its rank back.

**Test.** `txn.TestATransactionThatWaitsForARangeKeepsNoPlaceInALine`. On real nodes, every write to the healthy row now gets 200.

**Cost.** During a failover of a hot row's own range, more of the transactions in its line try at once.
