# A copy and its moved original share a lineage

**Found by** a model-run test of [lineages](../peer-identity.md).

**How it showed.** A cluster was copied, and the copy kept running. The original was then moved too, and its export node was brought along as the manual says. The copy's nodes later changed address one at a time.
At the next ordinary restart of one of the original's nodes, the export node served the copy's rows and committed into the copy. Three runs of three lost 2, 6 and 6 of 6 acknowledged writes.

**Cause.** A lineage was a count, so both clusters were in lineage 1. The copy still dialled the export node, the handshake passed, and the report with more moves won.

**Wrong guess.** We knew that two copies share a count, and took it for a rare case. A rehearsal followed by the real move is that case, and it is what a careful operator does.

**Fix.** A lineage is a random 32-bit name, and each node keeps the names of its ancestors. A node takes up only a descendant of its own lineage, so a member of one copy can never pass to another.

The moved nodes must agree on the name before they have a Raft group. Each saves a proposal in its identity, and shows it in its answers. It copies the least that it sees, and makes one up only if it sees none.
It begins the lineage after a round in which it heard no unmoved node, and all the moved ones, a majority, showed the proposal that it had itself. Proposals outlast a crash, so the others come to the same name if the first to decide dies.

**What was weighed.** We meant to let the lowest id choose. But a round can last a second, and a node with a lower id can start and choose within it. A hash of the new addresses differs between nodes that have heard different peers.

**Cost.** A move of the whole cluster takes two more rounds of questions, which is 0.2 s, or 2 s if an old address is silent. It has up to three more syncs. Two moves get the same name once in four billion times.
A cluster that is restored from folders older than its last move is a new copy, so export nodes that went with that move must start empty.

**Tests.** `TestAMemberThatWasBroughtToOneCopyNeverServesAnother`, in which the export node served the other copy's row before the fix, and `node.TestTwoMovesOfOneClusterEndInDifferentLineages`.
