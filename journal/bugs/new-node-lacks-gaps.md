# A node that had just joined knew no gaps

**Found by** a reading of the fix for [a node that was added beside a splinter](told-splinter-poisons-new-node.md), which caused it.

**How it showed.** One new node of three saved none of its peers' gaps. A returning witness that met only such nodes could not have learnt from them that [a disk had gone back](old-disk.md).

**Cause.** A node takes gaps only from the hello of a peer of which it has a mark. A new node has no marks at its first hellos, and there may be no later ones.

**Fix.** A new node takes over the gaps that are known to the storage node by which it joins. That node's history is the one that it has joined, so they cannot be another's.

**Test.** `TestAWitnessOfTheLastWritesStopsNodesThatJoinedWithoutThem`.

**Cost.** None.
