# One bad bit in the saved state of a lone voter stopped a cluster of two

Fixed in part.

**Found by** a model-run test of the fix for [writes that meet a bad block](bug-bad-block-on-every-replica.md).

**How it showed.** One bit was flipped in the file that had the replicas' own records. The first node of two never started, and both answered 503, though the second had a sound copy of everything.

**Cause.** A start scans those records, and was held at the bad block. The learner cannot lead, and only a running voter can promote it.

**Fix.** The log says which replicas the node has. If it cannot read their records, it takes the state of all of them from one peer, commits the differences in one batch, and replays its log from there (`replica/salvage.go`).
It changes nothing unless the peer has every one, at an entry from which the log goes on. So no acknowledged write is dropped, and no split is replayed over a range that has a log of its own.

**What was weighed.** Taking only the unreadable records would mix states from before and after a split. Starting on an empty store with the old log would need learners to offer snapshots, and gives up the rows before it is known that a peer has them.

**Test.** `TestABadBlockInEveryFileOfTheOnlyVoterOfTwoLosesNothing`, and `salvage_test.go` in `replica`.

**Cost.** That start reads all of the node's data from the peer, and the cluster of two is down meanwhile.

**What is left.** The node goes on waiting if the peer lacks a range, as it does after a split or a new table that it has missed, for a moment or for as long as it was down, or once it has purged a table first. `replica.TestALoneVoterWithBadStateStartsBesideALearnerThatLacksASplit` shows that, and is expected to fail.
What is left to try is to replay such a split, if the new range's log has not been cut. A range that split on the learner in the moment before the voter stopped gets no voter.
A store that cannot be opened at all counts as a lost disk, which a cluster of two does not outlive on its first node.

A model-run test of this fix found two more gaps, for which no fix has been tried and which have no test of their own. With one node of three dead, a damaged node that had missed a split took its state, and its first snapshot
then met the bad block while it was being added to the store. That holds the lock under which replicas are added, so 11 or 12 of 16 ranges stayed down until the third node returned. Nothing was lost.
And the differences are all held in memory, which took about 680 MiB under a limit of 512.
