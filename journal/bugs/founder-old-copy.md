# A copy of the first node from before the growth split the cluster, or rolled all of it back

**Found by** a model-run test of the operator's tools.

**How it showed.** A lone node was copied, two nodes were added, and the copy was put back. It served alone, as a second cluster with the same id.
If the other two restarted, they took its word that they were no members, set their data aside, and later deleted it.

**Cause.** The copy knew no witness, so it waited for none. The sound nodes had proof that it had gone back, but took themselves for [leftovers of a rollback](rollback-leftover-node.md).

**Fix.** The two cases differ only in numbers. A cluster has *outgrown* a list of members if that list has at most half of its storage nodes (`node/kin.go`). A rollback to such a list is taken for a mistake.

- A copy that knows no other storage node waits 3 s, and for every address in its `--join`. Running members keep calling the storage nodes that are down, and a starting node asks whoever calls.
  If a serving storage node of a cluster that has outgrown it saw more of its log, it takes that cluster's members and is rebuilt. On an export node's word it only waits.
- If nobody called, the copy runs, and is a *splinter*. The others refuse its connections, do not believe that they are strangers, and go on if they are a majority. They tell it why, and it answers 503 until an operator empties it.

**What was weighed.** The sound nodes could stop, as the witness of [a fork](old-disk.md) does. But they have lost nothing, and one stray folder would end a healthy cluster for good.
The splinter could rebuild itself, but it may have acknowledged writes, and has their only copy.

That left out [an export node and an id that has left](splinter-still-believed.md), and [a change of address](founder-copy-after-move.md).

**Test.** `TestACopyOfTheFounderFromBeforeTheGrowthIsRebuilt` and `TestSoundNodesKeepTheirDataBesideAFounderThatRunsOnAnOldCopy`.

**Cost.** A lone node's copied folder starts 3 s later. After a rollback on purpose to before the cluster doubled, the added nodes must be emptied, as the manual says: they no longer join again by themselves.

**What is left.** Until another node calls, a splinter cannot be told from the restored backup of a lone node. An image of the whole disk waits only 1.5 s. That is part of [old-disk](old-disk.md).
