# A replaced table's lost range stopped writes, and nothing showed it

**Found by** a model-run tester.

**How it showed.** Two disks were lost soon after `load --replace`. After the recovery `status` showed a whole cluster, but every transaction with an id got 503 for the rest of 12 minutes.

**The cause.** Such a transaction asks the old range for its outcome. `status` took a replaced table's lost ranges to matter only to pins, and a recovery covered only the live table.

**The fix.** From version 5, `status` names the table in `lost_outcomes`, and `ranges recover` also rebuilds the lost ranges of the tables that it has replaced, closed and with the outcomes that are left.
It passes over a replaced table that is pinned, since it would end exports that one replica can still serve. Those must be deleted first.

**The cost** is a copy of rows that nobody will read.

**The test** is `whole.TestALostRangeOfAReplacedTableShowsInTheStatusAndIsRecoveredWithItsOutcomes`.
