# `status` omits a range whose nodes are all down

**Found by** a model's reading of the code.

**How it showed.** With four of five nodes down, it counted 3 of 6 ranges.

**Cause.** Without the meta group, it knows only the replicas that running nodes report.

**Fix.** This is open, and no fix has been tried. The asked node's cached range map could supply the others, though it may be out of date.

**Test.** `whole.TestStatusCountsEveryRangeWhileTheMetaGroupIsDown`, which is expected to fail.

**Cost.** None.
