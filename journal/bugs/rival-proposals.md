# Power cuts during a move could leave two new lineages

**Found by** reading the fix for [a move that is killed](killed-move-splits-lineage.md), and shown by adding power cuts to the simulation of a start.

**How it showed.** One node saved a proposal and lost power. The others proposed a greater name, and some of them began that lineage and lost power. The rest came back with the first node, and took its name.
No node passes from one new lineage to another, so those that had decided stayed apart for good, and two of them could share a range.

**Cause.** A node always gave its proposal up for a lesser one, although silent nodes might have acted on it.

**Fix.** Nodes act only on a proposal that a majority holds [firm](proposal-waits-without-kill.md). They gather round a firm name before any other, and keep a firm one while two nodes are silent.

**What was weighed.** Keeping any proposal while two nodes are silent would stop three of five that propose at the same moment.

**Test.** `node.TestPowerCutsDuringAMoveLeaveAtMostOneNodeApart`.

**Cost.** If two names are firm while two nodes are silent, the start waits for one of those.

**What is left.** A single silent node is not waited for, so one that had decided can stay apart, and is replaced. If the others stayed in the old lineage and it returns just as they start, a late one can follow it.
Stopping all nodes, and starting them with a `--join` that names it, brings them together.
