# A node ran on after its copy had taken its place

**Found by** reading the fix for [a copy and its original](copy-and-original.md).

**How it showed.** A node was paused, and a copy of its folder was started at a new address. When the original woke, it ran on for good, refused by the peers that had met the copy.
A peer that had met the original first would have gone on hearing two voters with one id.

**Cause.** Only a starting node looked for its twin. An original that started just after its copy's last round of questions did not find it either, since no peer had saved the move yet.

**Fix.** A running node exits with `node 2 has moved to ...` once the catalog shows that, or a storage node's list does while no leader answers.
A peer tells a starting node where a copy of it has asked from. The original asks there, waits while that copy is still starting, and exits if it runs. The copy asks the old address in each round, so whichever decides later has heard the other.

**Test.** `TestAPausedNodeStopsIfItsCopyHasTakenItsPlace` and `node.TestAnOriginalHearsOfACopyThatIsAboutToTakeItsPlace`.

**Cost.** A node that has moved, or has had a copy, takes one more round of questions at its later starts, until its peers restart.
