# The lost range of a replaced table counted in the wrong places

**Found by** two model-run testers.

**How it showed.** A table with a lost range was replaced from a backup. A new disk for that range's last member was then refused, although `status` showed a whole cluster.
The reverse showed too. While a snapshot still held the old table, `nodes can-stop` passed for that member, without which the snapshot could not be pulled, and `status` then named no outage.

**Cause.** `status` and `can-stop` left out every lost range of a closing table, pinned or not. The check of whether a disk can be spared left out none.

**Fix.** All three go by `control/abandoned.go`. Such a range counts for nothing unless its table is pinned. If it is, the range needs no quorum, but one voter that has not been given up.
`can-stop` fails for that node, `status` names it while it is down, and an empty disk in its place is refused with the two ways out: to delete the snapshots, or to give the node up.

**What lost.** Counting a pinned range as unavailable would fail `can-stop` for every node, and so hold up rolling restarts, for as long as the snapshot is kept. For the same reason it does not count as under-replicated, although nothing adds to its one replica.

**Tests.** `whole.TestALostRangeOfAReplacedTableKeepsNoNewDiskOut` and `whole.TestTheLastReplicaOfAReplacedTableIsNeededForAsLongAsItsSnapshot`.

**Cost.** None.
