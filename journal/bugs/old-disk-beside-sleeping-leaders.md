# An old disk never caught up with idle ranges whose other members were new

**Found by** random stories of old disks and lagging nodes on whole nodes, in 2 of about 130 seeds. No retirement is needed for it.

**How it showed.** After a node was put back to an image, some idle ranges stayed under-replicated for good. A request to such a range would have mended it, but until then it had no replica to spare.

**Cause.** A sleeping leader takes its followers to be level, so an unconfirmed replica announces itself. It tells only the members that it knows, and here both had been replaced since the image.
A node did wake, at its start, the ranges that it lacked altogether. But it looked only once, and by then it has only the first 1,000 entries of the range map. That second gap came from reading the code.

**Fix.** One rule covers both. A node notes each entry of the map that makes it a member of a generation which it lacks, and wakes that range's members once a second until it has caught up.

**Tests.** `whole.TestAnOldDiskCatchesUpWithIdleRangesWhoseOtherMembersAreNew`, and `whole.TestAnOldDiskBringsNoRetiredRangeBack` for a missing replica. No test has a map of several pages.

**Cost.** One lookup for each entry that a node is sent.
