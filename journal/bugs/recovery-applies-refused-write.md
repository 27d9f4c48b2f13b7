# A recovery applied a transaction that had been refused

**Found by** a model-run tester.

**How it showed.** `{put K if_version "0"; put X}` got 409, since K existed. The nodes were killed before a flush, and K's block was bad on all of them. After `ranges recover`, both rows had the refused values.

**The cause.** The replay [takes an unreadable record to be absent](recover-drops-logged-writes.md), and its results counted as certain. The same guess failed acknowledged transactions, left their other rows at an old version, and recorded wrong outcomes.

**The fix,** which [was replaced later](recovery-drops-committed-add.md). A command is *guessed* if a condition or an add of it read a row that is unreadable or unsure, if it has either and its earlier outcome is unreadable, or if such a row or a guessed lock turned it away. All of its rows are then *unsure*, until a write that is not guessed replaces them, and it leaves no outcome.
A prepare that passes makes no row unsure, since only a verdict applies it, and that shows that its conditions held. An add to an unsure row stays unsure.
Another replica settles an unsure row if it is certain of it, and has the last entry that may have changed it. Otherwise the row is left out. The founder's file gets its last certain version, and the last seven that guessed commands wrote or tried to put.

**Options that lost.** Skipping a guessed command shows old versions as current if it had succeeded. Leaving out every named key loses unconditional writes.
We first took any refusal on a key that a guessed prepare had locked for a guess, but a stale term, which is common after a restart, has nothing to do with the lock.

**The cost.** A sound row that a guessed transaction touched goes to the file, even if the transaction had been refused. So does a plain put that meets the lock of a guessed prepare, since the log does not say whether it had to wait. A retry of a guessed transaction is judged again. Nothing changes outside a recovery.

**The tests** are `whole.TestARecoveryServesNothingThatRestsOnAGuessAtABadBlock` and `recovery.TestAMergeServesOnlyWhatAReplicaThatHasComeFarEnoughDoesNotDoubt`.
