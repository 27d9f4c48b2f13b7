# A node with slow syncs was rebuilt at one range a second

**Found by** `e2e.TestANodeThatFailsDuringItsRepairTakesNoRangeWithIt`, which timed out once on a crowded machine.

**How it showed.** With 100 ms added to each sync by `strace`, 41 ranges of a hundred rows each were not rebuilt within the test's 30 s.

**Causes.** A range's repair is a long chain of syncs: three changes of members, and the snapshot's files, manifest and log. Three things kept the chains of different ranges from overlapping.

1. A node took three new replicas at a time, whatever their size.
2. Each member recorded the commit of each change with a sync of its own, so the new node's log was never idle.
3. An install kept the lock on the node's replicas while it waited for that log.

**Fix.** Four repairs of ranges under 1 MiB count as one arrival. A recorded commit shares the sync of the appends around it. And an install lets go of that lock once it has the replica's own.

The test now passed in two runs of two with that delay, and its last rebuild took about 24 s, the node's start included. Pebble still takes three syncs for each snapshot, one snapshot at a time.

**Cost.** Up to twelve small ranges can have a learner on a new node when it fails again.

**Tests.** `placement.TestMoreRangesAreRepairedAtOnceIfTheyAreSmall` and `logwriter.TestACommitSharesAWriteAndKeepsTheVoteThatCameBeforeIt`.
