# A splinter that had replaced a node put a sound node in doubt

**Found by** a model-run test of the fix for [a splinter's newcomer](splinter-accuses-sound-node.md).

**How it showed.** A splinter grew to three nodes, and the disk of its node 2 was replaced. The sound node 2 then took itself to have left, and advised the operator to start it on an empty folder.

**Cause.** A node knew which ids had left, but not which stores had had them.

**Fix.** A node keeps the token of each member that it sees leave, and hands those to a node that joins by it. An id that left under another token is no evidence.
The messages no longer say to empty a folder that is in doubt. They say to move it aside and keep it, whichever side the operator chooses.

**Test.** `TestAForkThatHasGrownStopsAsAWholeAndAccusesNobody` and `node.TestAForkIsKnownThoughItsIDHasLeftOrItsLineageDiffers`.

**Cost.** `identity.json` grows by about 40 bytes for each node that has left.
