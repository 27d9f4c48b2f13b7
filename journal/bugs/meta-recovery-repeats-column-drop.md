# After the meta group's recovery, a retried drop erased a later column

**Found by** a model-run tester, on real nodes, as a gap in [an earlier fix](meta-recovery-repeats-deletion.md). No release has this recovery.

**How it showed.** A column is dropped by a request with an id. Every node that had the new catalog is then lost or restarted, so the recovery learns of the drop from the table's replicas. The column is added again and written, and a retry of the first request dropped it.

**The cause.** A replica knows a change, but not the request that made it. The same holds for a table that is found closed, or whose name a later table has taken.

**The fix.** The recovery records each such column and table name (`meta/refound_outcomes.go`). A request that has an id, and would drop or delete a later holder of that name, gets `condition_failed` unless it gives the table's etag in `If-Match`.
Sending each request's id on to the replicas would be exact, but would change three formats, and a table that has been purged has no replica to keep it.

**The cost.** That holds for good, for those names only. `tables delete` has `--if-match`, but `tables alter` and the Go client's `AlterTable` cannot send a tag, so such a column can be dropped again only over HTTP.

**What it does not cover.** A change that left no trace on any running node is lost with its outcome, as the plan warns, so its retry is carried out. So is a retried creation or addition that only replicas showed, which destroys nothing.

**The test** is `recovery.TestNoRetryRepeatsAChangeThatOnlyReplicasShowed`.

[A date in each retry](meta-recovery-first-sent.md) has since replaced these records.
