# A node left over from a rollback made sound nodes give up their data

**Found by** a second model-run test of the operator's tools.

**How it showed.** Three nodes were upgraded, two were added, and the three were rolled back as the manual says. The added nodes were later started with their folders. One was a stranger, and joined again as node 4.
The other still had the id 4, and was accepted too. At the next clean restart it told the three that it had seen their logs further on, and all three set their data aside.

**Cause.** A rollback keeps the cluster's name, and gives ids out again. Heartbeats and vouching went by id. A member whose token was unknown could even announce its address, which made a phantom member.

**Fix.** Tokens say who is a member. A heartbeat, a retirement, an objection and a change of address all need the token that the catalog has for that id.

A starting node drops the answer of a peer when one of the two does not know the other, and they also disagree about an id or about how far a log has come (`node/kin.go`).
A leftover sends no Raft message. It used to set its data aside, and now [waits with that in place](splinter-still-believed.md).

**What was weighed.** Believing only known peers is simpler. But a node that was down while two others joined may need just those two for its majority.

**The fix for `old-disk` had made this worse.** A rollback is a fork that the operator wants, and the leftover is its witness. With an id that was in use again, it would have stopped the whole cluster.

**Test.** `TestNodesLeftOverFromARollbackKeepTheirDataUntilTheyAreEmptied`, `node.TestOnlyAPeerWithTheSameHistoryIsBelieved` and `control.TestAStoreThatTheCatalogNeverHadIsNeitherAdmittedNorGivenUp`.

**Cost.** A heartbeat is about 30 bytes longer.

**What is left.** Leftovers that are a majority of the members that they remember can start each other while the sound nodes are down. So the manual says to empty them.
If they are half of those or more, they now [keep their data, and stop the nodes that went back](founder-old-copy.md).
