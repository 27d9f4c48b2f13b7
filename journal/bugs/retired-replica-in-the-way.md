# A retired range's replica kept its offspring from ever electing a leader

**Found by** [a recorded check](../fault-runs.md#retirements-markers-and-old-disks) on six nodes, before [retiring](../retiring-ranges.md) was released.

**How it showed.** One node crashed, and six seconds later another was put back to an old image. Eleven ranges of a purged table then had no leader for good, with every node up. Nothing was lost.

**Cause.** The image had the table's last range as it was before many splits, and that range had been retired since. So no leader could bring the replica to its splits, and it kept the node from taking a snapshot of any range among its keys.
It was to be deleted once a majority of each of those existed without it. But the crashed node had yet to apply the last splits, and being unconfirmed, it could elect no leader without the third.

**Fix.** Such a replica will never count in a quorum. Its only use is as a last source for a recovery. So it is deleted as soon as, for each offspring, one other member has a later replica of its first key.

| Option | Against |
|---|---|
| Delete it at once | If the other nodes are lost for good, a recovery would give no rows where it could give old ones. |
| Ask for one holder of each offspring, by its id | The only node that had applied a split may be the old disk itself, and the others then need it to apply theirs. |
| Delete it once another member is alive | Two nodes that both lag would both delete theirs. |

**Test.** `whole.TestARetiredRangeOnAnOldDiskIsNotInTheWayOfThoseThatNeedIt`. The protocol's model has no replicas, and the story of an old disk had no second fault until that disk had caught up.

**Cost.** One more kind of question between nodes.
