# An export node left its cluster for a copy of it

**Found by** a model-run test of the fix for [copy-and-original](copy-and-original.md).

**How it showed.** Three storage folders were copied and started elsewhere, and the export node was not. The originals were then started, and restarted one at a time.
The export node answered 6 of 6 reads with the copy's rows, and the 6 writes that it acknowledged were in the copy alone.

**Cause.** The copy's catalog had the export node at its old address, so the copies called it for ever. It took a caller with more moves for the member itself whenever the original did not answer for a moment.

**Fix.** A cluster that starts at new addresses begins a new [lineage](../peer-identity.md#lineages), and every handshake compares lineages.

**Wrong guess.** We thought that one holder for each id kept two clusters apart. A node could hold some ids of each.

**Tests.** `TestAMemberThatWasNotCopiedFollowsOnlyItsOwnJoin`, `node.TestOnlyAMoveOfTheWholeClusterBeginsALineage` and `transport.TestOnlyOpenMethodsPassBetweenNodesThatAreNotFellowMembers`.

**Cost.** A member that does not move with its cluster needs a restart with a new `--join`. That includes the export nodes of a lone storage node that changes its address.
Moved nodes that hear no unmoved one wait until they are a majority. The hello has four more bytes and `identity.json` has two more fields, within version 3 of each.
