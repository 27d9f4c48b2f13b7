# An export node that ran through a rollback answered 503

**Found by** a model-run test of rollbacks.

**How it showed.** Two nodes were added and took ranges, and the first three were then rolled back. An export node that had kept running answered 503 for a quarter of the rows, until it was restarted.

**Cause.** Its range map had later descriptors than the cluster now had, with replicas on nodes that were gone, and a map takes only newer ones. Its catalog could likewise have passed for current, had the versions met.

**Fix.** An export node that follows a rollback starts again, if it has heard of the forgotten run in this process. Its new process has not, so it restarts only once.

**Test.** `TestARunningExportNodeForgetsWhatARollbackHasUndone`.

**Cost.** Downloads on that node are cut off once, and resume.
