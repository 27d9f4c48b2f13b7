# One split of an empty wide table took every node past 5 GB

**Found by** a model-run stress test.

**How it showed.** A writer split a table of 1,600 columns at 10,000 keys, which is legal. All three nodes passed 5 GB with a limit of 1 GiB, and did so again at each start, so the table could not even be deleted.

**Cause.** Each range decoded its own copy of the table's definition, and compiled it: 0.5 MB a replica, or several times that with long names.
There were two more causes behind that one. A starting node read the states of all of its replicas into one map before it opened any, and each state has the definition. And nothing bounded the number of ranges, so repeated splits of a narrow table would do the same at 15 KB a replica.

**Fix.** A node keeps one compiled table for each definition, under its hash, with a weak pointer, so a deleted table's goes with its last range. The cache first lived in `ranges`, where the test of layers refused it for importing `runtime`, so the node passes it in.
Replicas are opened one at a time as the store is scanned. A split by request is refused with 413, before anything is proposed, if it would give the storage nodes more than 100,000 replicas each, or 12,500 at the least memory limit.

**Test.** `machines.TestATablesRangesShareItsDefinition` and `split.TestASplitIsRefusedIfTheNodesCouldNotHoldItsRanges`. With a limit of 512 MiB, 2,500 splits peaked at 281 MiB, and at 306 MiB after a restart.
With names of 255 bytes, 3,000 splits peaked at 399 MiB, and at 372 MiB after a restart.

**Cost.** The format is unchanged, so each range's saved state still has the definition. With the longest names that is 450 KB for every save, and the 3,000 splits took a minute on a crowded machine.
The node that takes a split assumes that the others have its own memory limit. Splits that ranges make as they grow are not limited.
