# A damaged node on a full disk forgets its cluster

Still open.

**Found by** a model-run test of the fix for [set-aside data on a full disk](bug-set-aside-blocks-start.md).

**How it showed.** Every node's `--join` named the first node. That node's disk was full, and its log had a flipped bit. The cluster gave it up, and it never came back.

**Cause.** The node renames its data, and then has no room for the new identity that would keep the members' addresses. At its next start it has only `--join`.

**What is left to try.** A node with no identity could read the members from the one that was set aside.

**Test.** `e2e.TestADamagedNodeOnAFullDiskRemembersItsCluster`, which is expected to fail.
