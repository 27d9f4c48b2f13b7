# One bad bit in the saved state of a lone voter stopped a cluster of two

**Found by** a model-run test of the fix for [writes that meet a bad block](bad-block-on-every-replica.md). A model-run test of the first fix found its three gaps.

**How it showed.** One bit was flipped in the file that had the replicas' own records. The first node of two never started, and both answered 503, though the second had a sound copy of everything.

**Cause.** A start scans those records, and was held at the bad block. The learner cannot lead, and only a running voter can promote it.

**The first fix** took the state of every replica from one peer, in one batch, and replayed the log from there. That left three gaps:

- The node waited for good if the peer lacked one range, as it does if it has missed a split or a new table, or has purged a table first.
- The differences were all held in memory, which took about 680 MiB under a limit of 512.
- With one node of three dead, the damaged node's first snapshot met the bad block while it was being added to the store, under the lock for adding replicas. So 11 or 12 of 16 ranges stayed down.

**Fix.** Each range is now restored by itself (`replica/salvage`, `offers.go`). The node keeps every record that it can look up. It asks all peers which of their ranges count it as a member,
and takes the newest state from which its log goes on. The last resort is the state with which the range was founded, which the store now keeps. A state from before a split displaces the parts, if their logs
are whole, and the replay makes them again. A replayed split never resets a log that has been cut, or revives a replica that was removed. The differences are committed a megabyte at a time, and a mark in the store makes the next start finish the work.

A range that nobody can supply is left without a replica, and the others serve. Its rows must be deleted, since a later snapshot would add its own to them. So the store's old files are first linked into `before-salvage`, which stays while a replica is missing.

Pebble reads a file to place another that lies wholly within its bounds. So a damaged store imports one file for each kind of record, which begins with a deletion of a key before all others.
The search for deleted records could hold the lock that imports need, and now stops at a bad block.

The node used to wait for silent peers. It now [starts without them](bad-block-on-every-replica.md#nodes-that-waited-for-each-other).

**A wrong guess.** A deletion of all the records was thought to hide the bad block for good. A later deletion inside it cuts it in pieces, and a scan then seeks the end of each piece in the old file. The old files are now excised.

**What was weighed.** Starting on an empty store with the old log would need learners to offer snapshots, and gives up the rows before it is known that a peer has them. Saving each state twice would cost every sound node.

**Test.** `TestABadBlockInEveryFileOfTheOnlyVoterOfTwoLosesNothing`, `salvage_test.go` in `replica`, `store.TestADamagedStoreTakesAnImportBesideABadBlock` and `store.TestADamagedStoreOutlastsReclaimingABadBlock`. On real nodes the case that took 680 MiB now takes 213.

**Cost.** That start reads the lost ranges from a peer, and a cluster of two is down meanwhile. Each table's first range keeps its founding state, which is little more than the table's definition. A split looks up one more record. Peers have one more question.

**What cannot be restored** is a state of which the bad block was the only copy, once the log no longer reaches back to a peer's state or to the founding. The rows do not say which entry they are from, or which transactions were prepared.
That is a range [with no sound copy](bad-block-on-every-replica.md). A store that cannot be opened at all counts as a lost disk, which a cluster of two does not outlive on its first node.
