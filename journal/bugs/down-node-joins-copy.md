# A node that was down during a copy stopped the original

**Found by** a model-run test of the fix for [copy-and-original](copy-and-original.md).

**How it showed.** One of four nodes was down, with its replicas rebuilt, when the other three were copied. Once the originals and that node were started, it served a row of the copy.
Two originals exited at their next start with `node 2 has moved`, and the message told the operator to empty their folders, which were good.

**Cause.** The fourth node followed the copies, [as an export node did](export-node-joins-copy.md). It saved their addresses, and reported them to each original that asked it to vouch.

**Fix.** [Lineages](../peer-identity.md#lineages) keep it with the original. A starting node also ignores the answers and objections of another lineage, since that node could otherwise tell a copy that its log went back.
A store that replaces a damaged one keeps its lineage. No message about a copy or a move advises emptying a folder, because a node cannot know which of the two matters.

**Tests.** `node.TestAStoreTakesUpALaterLineageOnlyIfItBelongsThere`, `node.TestAReplacementStoreStaysInItsLineage`, and the case of an empty node in `node.TestOnlyAMoveOfTheWholeClusterBeginsALineage`.
`TestANodeMovesWhileAnotherIsDown` checks that a single move needs no new `--join`.

**Cost.** It is that of [export-node-joins-copy](export-node-joins-copy.md).
