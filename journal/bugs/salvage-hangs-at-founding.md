# The restoring of lost states was held at the bad block

**Found by** a model-run test of the store under damage, and by our own random runs, within minutes of [the fix](pair-state-block.md) that caused it.

**How it showed.** One bit was flipped in an old file of saved states on the first node of two. The node logged `some work waits until this node is rebuilt`, and never started.

**Cause.** To learn what a founding state describes, the node opened its machine before it had taken the bad file out of the store. Opening a replica looks up one more of its records.
A start could be held at the same lookup without any such repair, if the bad block was a file's filter, which a scan does not read.

**Fix.** The founding states are opened after the readable records have replaced the old files. A lookup that fails on a damaged store is tried again as a scan.

**Test.** `replica.TestALoneVoterOutlastsABitFlippedAnywhereInItsStore`.

**Cost.** None on a sound node.
