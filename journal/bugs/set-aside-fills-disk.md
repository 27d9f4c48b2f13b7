# Data that was set aside took the room for its own rebuild

**Found by** a model-run test of the operator's tools.

**How it showed.** A node's disk was 62% full, and one table file was lost. The rebuild stopped with 26 of 51 ranges under-replicated, and every new export got 429. Nothing pointed at the folder.

**Cause.** The old data was kept until all of it had been rebuilt, which needs room for both.

**Fix.** When the disk reaches the first level of pressure, the node asks the meta leader whether every range of its old id has a working majority without it. If so, it deletes the folder. If not, it keeps the folder and logs why.

**What was weighed.** Deleting at once would be simpler, since the cluster has given that store up. But while there is room, it is the last resort of whoever must dig rows out by hand.

**Test.** `TestDataThatWasSetAsideMakesRoomForItsRebuilding`, which needs the right to mount a small disk, and `folder.TestSetAsideDataStaysUntilItIsSpent`.

**Cost.** On such a disk the old data goes before the rebuild has ended.
