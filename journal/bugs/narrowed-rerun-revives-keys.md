# Trying a damaged backup table by table brought its keys into a cluster in use

**Found by** a model-run tester, who tried to break [an earlier fix](leftover-load-revives-keys.md).

**How it showed.** A restore of two tables failed in a new cluster, which then came into use. A restore of the first table failed too, and one of the second brought the backup's admin key.

**Cause.** A run counted as the original command if it named all the loads that still had the mark of a new cluster. The middle run took the mark from its own load only.

**Fix.** From cluster version 5, settings come only if no table has ever had a name when the restore finishes. The comparison of runs is gone.
A restore that was told that its keys would come is refused once, and says why. Taking the mark from the other loads too lost, because this was the second gap in that comparison, and two runs could still pass for one.

**Cost.** If someone creates a table during a restore, the keys can come only by restoring into another new cluster.

**Tests.** `meta.TestNoRunOfARestoreBringsKeysOnceATableHasHadAName` and `meta.TestARestoreSaysThatATableCreatedMeanwhileKeepsItsKeysOut`.
