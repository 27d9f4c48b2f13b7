# A node that stopped within a split could panic

**Found by** `TestAJointChangeThatWasOvertakenChangesNothing`, which failed once on a crowded machine. A model-run tester traced it.

**Cause.** A log writer that is stopping skips its writes, among them the reset of a new replica's log. The replica waited for either "done" or "stopped", found both, and could take the first. Raft then started with a commit index beyond its empty log.
A real node has closed its transport by then, so the worst outcome was exit code 2. It did not show in 182 stops of real processes during splits.

**Fix.** A wait for the log writer fails once the host stops, even if its job has run.

| Failures | Before | After |
|---|--:|--:|
| Plain | 1 of 7,848 | 0 of 5,257 |
| With delays inserted | 8 of 720 | 0 of 740 |

**Test.** `logwriter.TestAJobWhoseWriteWasSkippedDoesNotSucceed`.
