# A drop that was left out still narrowed grants

**Found by** a model-run tester.

**How it showed.** After [a recovery had left out a drop](meta-recovery-drops-column.md), a partner's exports silently lacked that column.

**Cause.** Only the table was put back, and not what the drop had done to grants.

**Fix.** The table's grants on slices end, as when a recovery alters it, and the plan says so. A grant that followed the drop in the log might otherwise have opened the earlier column. A restore still asks for `--revive-columns`, since the drop may have committed.

**Test.** `recovery.TestARecoveredMetaGroupDropsAColumnOnlyIfThatIsKnownToHaveCommitted`.
