# A cluster that could still go back took a row that its old release refuses

**Found by** a model-run tester, who tried to break [an earlier fix](full-row-blocks-restore.md).

**How it showed.** Before `upgrade finish`, a new node took a row that fitted only without its nulls. After going back, the cluster could not restore its own backup.

**Cause.** We took the looser limit for a matter of input, but it decides what is stored.

**Fix.** Transactions and loads parse their rows in one place, which keeps to the old limit until the cluster is at version 5.

**Cost.** One comparison for each row.

**Test.** `meta.TestARowKeepsToTheOldLimitWhileTheClusterCanGoBack`.
