# A range served without writes that an export node or a late witness had seen

**Found by** a model's reading of the code. It covers lone-voter-rollback too.

**How it showed.** Two disks of a range, or a lone voter's, were put back beside an export node that had the later rows. The range served the old ones, and the export node deleted its observers.
An export node that was down through one rollback and two replacements of disks answered 503 for good.

**Cause.** Only storage nodes counted as witnesses, and only in time, so that a rollback on purpose would need no command. The export node waited for most of the storage nodes in its own roster, of which two had left.

**Fix.** [Any witness counts](../late-witnesses.md), and that entry has the options and the cost. An export node that follows a rollback keeps its data as `outgrown-*`, and counts only the storage nodes that are still members.
A lone voter saves what it has been shown, so it no longer serves as soon as its witness stops.

**Tests.** `whole.TestAnExportNodeShowsThatTheDisksWentBack` and the others in its file, and `identity.TestALateWitnessStopsTheClusterExactlyIfTwoDisksWentBackTogether`. Six tests that roll a cluster back now vouch, or vouch once more.
