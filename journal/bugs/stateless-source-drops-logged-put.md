# A recovery discarded an acknowledged put that two logs still had

**Found by** a model-run tester, on real nodes. No release has this recovery.

**How it showed.** Two replicas lost their states, and the third lagged and had a row in a bad block. After `ranges recover` the row was left out, and the file of older versions lacked its last put, although both other logs had it.

**The cause.** If the replica that lags had applied a row's last logged write, its answer was taken at once, even if that was that it did not know the row.

**The fix.** That short cut is taken only for a row that is known (`recovery/ahead.go`). Otherwise the stateless replicas' logged and stored versions go to the file too. The row is still left out of the table.

**Test.** `recovery.TestARowThatALaggingReplicaCannotReadKeepsTheVersionsOfALogThatIsAhead`.
