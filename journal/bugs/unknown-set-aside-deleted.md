# Set-aside data of an unknown node could be deleted without asking

**Found by** a model's reading of the fix for [set-aside data on a full disk](set-aside-blocks-start.md).

**How it showed.** Only in a unit test. On a disk that was short of room, `set-aside-0-*` was deleted without a question to the cluster if no member was marked as lost.

**Cause.** The node took such data to be that of a lost member, and asked about each of those. With none, it asked nothing, and took that for a yes. But a node that has lost its identity
and starts at a new address matches no member, so its old id is only down. The list of members may also be too old to show a loss. The folder could then be the last copy of a write.

**Fix.** The node always asks the meta leader. For data of an unknown node, every range of the cluster must have a working majority.

**Test.** `housekeeping.TestDataOfAnUnknownNodeGoesOnlyIfTheClusterAgrees` and `control.TestDataOfAnUnknownNodeIsSpareOnlyWhileEveryRangeWorks`.

**Cost.** Such a folder stays while any range is down, even one that it never held.
