# Nodes left over from a rollback condemned every sound node at the next upgrade

**Found by** a model-run test of the operator's tools.

**How it showed.** Three nodes were upgraded, and three were added. The first three were rolled back to the earlier release and took writes, while the added ones were left running.
At the next upgrade all three marked their data as unfit for good, although they had the only copies of those writes.

**Cause.** An earlier release does not move its log's seq up to the time of day, so the leftovers had seen more of each log. Such a witness was believed only if the folder was a copy. But the same witness made the folder count as a copy.

**Fix.** A node that a store does not know condemns it only if the folder has the present format, the witness serves, and the operator has not answered for the folder. Otherwise the store waits with its data in place, and logs why.

**What failed.** The others would not start while a peer's log was behind their mark, since that peer was about to be condemned. Now it waited for them to serve. They leave such a peer out if it does not know them.

**Test.** `TestUpgradeAfterARollbackKeepsWhatWasWrittenSince`.

**Cost.** A first node's copy from an earlier release is not rebuilt by itself in a cluster that has outgrown it. The operator empties its folder.
