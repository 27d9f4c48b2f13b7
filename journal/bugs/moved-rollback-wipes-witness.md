# An export node that followed a move deleted the last copy of some rows

**Found by** a model-run tester, who tried to break [an earlier fix](../late-witnesses.md).

**How it showed.** Old images of the storage nodes were started at new addresses, and the export node was given their `--join`. It dropped its observers, and the cluster served without their rows.

**Cause.** A node that had run with the original since the copy took that original to live on, and emptied itself.

**Fix.** No rule deletes observers any more. Such a node refutes the copy's waivers from its old lineage, and after a vouch it rejoins empty and keeps its data, as after any rollback.

**Cost.** To bring an export node from a living original to its clone now takes a vouch too, since the two cases look the same.

**Test.** `whole.TestAnExportNodeThatFollowsAMoveShowsThatTheDisksWentBack`.
