# A damaged node on a full disk forgets its cluster

**Found by** a model-run test of the fix for [set-aside data on a full disk](set-aside-blocks-start.md).

**How it showed.** Every node's `--join` named the first node. That node's disk was full, and its log had a flipped bit. The cluster gave it up, and it never came back.

**Cause.** The node renames its data, and then has no room for the new identity that would keep the members' addresses. At its next start it has only `--join`.

**Fix.** Before the rename, the node makes a hard link to its identity, `former-identity.json`, which takes no block. A new store takes its members, lineage and role from that file, and deletes it once its own identity is saved.
While that does not fit, the node asks those members whether the old data may go. This also closes the moment between making a new identity and adding the members to it, in which a crash had the same effect.

**What was weighed.** Reading the identity inside `set-aside-*` needs no new file. But that folder has to be deleted before the new identity fits, and a crash in between would still forget the members.
It also stays for a long time, and would pull a node whose `data/` was emptied on purpose back to its old cluster.

**Test.** `TestADamagedNodeOnAFullDiskRemembersItsCluster` and `folder.TestANewStoreKnowsItsClusterThoughTheOldDataWentBeforeItWasMade`.

**Cost.** None. A file system without hard links gets a copy, which needs a free block.
