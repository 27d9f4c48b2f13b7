# `status` omits a range whose nodes are all down

**Found by** a model's reading of the code.

**How it showed.** With four of five nodes down, it counted 3 of 6 ranges.

**Cause.** Without the meta group, it knows only the replicas that running nodes report.

**Fix.** The asked node adds the ranges and the tables' names that it has cached. That cache is empty after a restart, so each running replica of the meta group also adds the ranges of its own map whose voters it cannot reach.
A later descriptor from a range's own replica wins over either. Having every node send its whole map lost, since the answers of a large cluster would not come within the roll call's 2 s.

**Test.** `whole.TestStatusCountsEveryRangeWhileTheMetaGroupIsDown`.

**Cost.** None. A range is still missed if the asked node has restarted during the outage, and no replica of the meta group runs.
