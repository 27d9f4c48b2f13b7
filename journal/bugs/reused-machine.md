# A new cluster discarded its data because it had heard an old one

**Found by** a model-run test of the operator's tools.

**How it showed.** A machine of cluster X founded cluster Y, with the same address and secret, while X ran on. Y worked until its first clean restart.
Two of its three nodes then set their data aside with "node 1 saw its log reach 5698, and it ends at 18".

**Cause.** X went on sending Raft frames to that address. Each has its sender's id and the position of its log, and the receiver keeps the highest as a *mark*, by which it later catches a disk that was rolled back.
Y took X's marks for those of its own nodes 1 and 2, and its meta leader spread them.

**Fix.** [No frame of another cluster arrives](../peer-identity.md). That does nothing for marks that are in a log already, and the upgrade is itself the restart that sets them off.

Forgetting all old marks would let a disk that was rolled back pass during the upgrade. But marks spread to every node, including the one that they are about, and no honest log, however far it was rolled back,
holds a mark of itself beyond its own position. A folder of format 1 or 2 that does has proof of foreign marks. Its position jumps ahead by 2^40, after which they accuse it no more, and new marks work as before.

**Not covered.** A foreign mark that never spread, because the reused machine never led the meta group, leaves no such proof. Nor does one for an id that joins after the upgrade. That node is taken to have gone back, like any other that is accused.

**Tests.** `TestClustersWithOneSecretIgnoreEachOther` and `raftlog.TestOnlyALogWithAForeignMarkOfItsOwnNodeJumpsAhead`. We also poisoned a cluster under `4dc95b4` and restarted it under the fix: all three nodes kept their data, in 2 runs of 2.

**Cost.** Version 3 of the peer protocol.
