# The count of syncs jumped at a restart

**Found by** a model-run test of the operator's tools.

**How it showed.** `tidemark_log_syncs_total` went from 24 to 1.8e15 when a node restarted.

**Cause.** It was the log's sequence number, which [each start moves up to the time of day](old-disk.md).

**Fix.** It counts from the node's start, as the other counters do.

**Test.** `TestARestartDoesNotInflateTheCountOfSyncs`.
