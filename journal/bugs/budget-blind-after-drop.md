# History did not count a dropped column

**Found by** a model-run tester.

**How it showed.** An export had a budget of 2 MB. A wide column was dropped and the rows were rewritten. The export stayed active with 20.5 MB of old versions, and its `held_bytes` was 368,890.

**Cause.** A replaced row was measured by its segment's columns. Once the segment had been converted those lacked the dropped one, though the instant showed it and history stored it. A split divided buckets by the present columns too.

**Fix.** Both ask `Range.heldBytes`. After a change of columns it takes the largest of three sizes: by the present columns, by those of the bucket's oldest instant, and as stored.
The last covers a column that was added just before the instant, since a range knows only the lowest revision that the instant can have.

An old log must replay to the same buckets, so the command that arms a pin asks for the new rule, from cluster version 5.

**Cost.** A version that is kept is measured twice, but only while an instant from before a change of columns is live. Each command of a range has one more byte. A range keeps the old rule until its first pin after the upgrade.

**Test.** `ranges.TestHistoryCountsTheDroppedColumnsThatItKeeps`.
