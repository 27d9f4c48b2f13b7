# Bad blocks on every node of a range stopped its exports, or ended it

Narrowed by [a scrubber](../scrubbing.md) and [`ranges recover`](../recovering-ranges.md), with [a proof](#what-no-rule-can-save) for most of the rest. The meta group has [a rule of its own](../restoring-the-meta-group.md).

## Exports

**Found by** the model that wrote the fix for [a bad bit on each of two nodes](two-flipped-bits.md), as what that fix left open.

**How it showed.** Each of three nodes had a flipped bit in one range, in different rows. No download ended, and no node was rebuilt.

**Cause.** A damaged node serves no scan, and none was given up, since any of them might have had the only readable copy of something.

**Fix.** A range can now be [copied from several damaged voters](next-block-stalls-rebuild.md), and a node is given up once [a trial](empty-node-kept-out.md) has shown that for each of its ranges.
So the three are rebuilt in turn, and the download ends about 6 s after they start.

**What was weighed.** Letting damaged nodes serve the scans that they can would not do by itself, since one piece can have a bad block on every node.
They now do that too, because a node that could not be rebuilt, such as a lone one, exported no table at all. A scan that meets a bad block is unwound and fails (`whole.TestADamagedLoneNodeExportsTheTablesThatItCanRead`).

**Test.** `TestABadBlockOnEachOfThreeNodesStopsNoExport`.

**Cost.** A damaged node can be given up while the other two are damaged too. Its data stays set aside until the rebuild has ended.

**Two damaged logs** cannot be mended. An acknowledged write may have been in only those two, and a node that has lost part of its log cannot say what it lost. The manual lists that with the loss of two disks.

## Writes

**Found by** the same model, and for [a lone voter](voter-bad-block.md) by reading.

**How it showed.** A write needed a row in a bad block, and the range never took another. In a cluster of two, one flipped bit on the voter was enough, though the learner had a sound copy.

**Cause.** The replica was held in the middle of the command, with its lock. So it could keep no view, apply no promotion and take no snapshot. The node's upkeep and the cutting of its log waited for that lock too.

**Fix.** A failed read now unwinds the machine. The replica starts again from what it has saved, and stalls just before that entry. It then asks a member that has come at least as far for a view,
and commits the differences in one batch (`replica/mend.go`, `patch.go`). That covers the bad block with a deletion, so it is not met again. If the range has split meanwhile, the batch has all of its parts.
Where the peer has a bad block too, the replica keeps its own records. That is right if both are at the same entry, and for rows also if no entry in between names them, which the log shows.
Rows that are named are looked up on the peer one by one, since a lookup stops at the newest file that has the key.

Two more places held a lock that others needed. A client's read kept one of the node's 64 slots for reads, and now gets 503. A compaction that frees deleted records kept Pebble's own lock, and now leaves that part alone.

**What was weighed.**

| Design | Why not |
|---|---|
| The leader refuses a write whose row it cannot read | A write can be the first to meet the block, also on replay. And a write that cuts a segment scans rows that it does not name. |
| Ask a peer for the row | A peer that is ahead has overwritten it, and a learner is ahead as soon as a heartbeat brings the commit. |
| An ordinary snapshot | It erases the replica first. A crash then would lose the only vote, or the only readable copy of the peer's bad block. |

**A wrong guess.** The first test of a cluster of two passed without the fix, so its write was not the first to meet the block. It now kills the voter after the write, which is then replayed.

**Test.** `TestAWriteToABadBlockOnTheOnlyVoterOfTwoLosesNothing`, `TestAWriteToBadBlocksDoesNotEndARangeThatHasNoSoundCopy`, `mend_test.go` in `replica` and `store.TestADamagedStoreOutlastsReclaimingABadBlock`.

**Cost.** A sound node pays nothing. A stalled replica reads the whole range from its peer, unpaced, and holds the differences in memory, one range at a time. Peers have one more question.

## Three voters that stall in turn

**Found by** a model-run test of the fix above, in 2 of 6 runs with two or three flipped bits on each of three nodes.

**How it showed.** No copy was lost, and the bad blocks were far apart. Yet all three replicas stayed stalled, at different entries, and `status` called the range whole.

**Cause.** The replica that is behind keeps its own records where the one ahead has a bad block, so it must know which of those have changed in between. The log tells that only of rows, and not across a split.
`status` counted every voter that had the whole log, whether or not it could apply it.

**A wrong guess.** The unit test pointed to rows that were deleted in between, since Pebble's lookup reads on beneath a deletion. On real nodes, all three failures in eight runs were at a bad block of history.

**Fix.** A damaged store remembers which keys and intervals its latest commits have changed, and each replica remembers which entry it had come to at each save (`store/recent.go`, `replica/peerview/changes.go`).
So the one ahead can name exactly what it has changed since any of those entries, for records of every kind, with deletions, and in the parts that have split off. If it started at a later entry, the log is used as before.
That now also tells of history on the common shelf, where each version is written once. No replica on a damaged node counts as sound.

A damaged store also finds a record by a scan if a file's filter is the bad block, and no longer has Pebble collect statistics, which it tried for ever on a file with bad properties.

**Test.** `replica.TestThreeVotersThatStallInTurnAreMended`, `replica.TestAVoterIsMendedFromOneThatHasDeletedARowOfItsOwnBadBlock`, `replica.TestALoneVoterOutlastsABitFlippedAnywhereInItsStore`, `recent_test.go` in `store` and `TestStatusDoesNotCallAStalledRangeWhole`.
On real nodes with three flipped bits each, under writes and with snapshots held, 24 runs of 24 healed and every export matched a model. Before, 5 of 8 did.

**Cost.** A damaged node keeps up to 32 MiB of keys. Its ranges count as under-replicated until it is rebuilt, which in a cluster of two takes a third node. Peers have one more question.

## What mending leaves

This section and the next are of release 0.4. [Most of these cases are now mended](mending-stalls.md).

A replica stays stalled, with its data in place, if every peer that is ahead fails it in one of these ways. With six flipped bits on each of three nodes, and more kills meanwhile, that happened in 4 of 8 runs. With two on each node of a pair, it happened in 1 of 8.

- Their bad blocks hide the same keys. A block hides every key from the one before it to its last, also those that only other files have.
- A record has changed in between, and its new version is in the peer's bad block.
- The peer started at a later entry, or was itself mended since, and the log does not tell enough. That is so for outcomes, pieces, most shelves and parts that have split off, and for a record that an entry names but that cannot be looked up.

`replica.TestARowWhoseChangeTheVoterAheadCannotReadIsNotKept` shows the last two. The replica has such a row's old version and the entries. But what an entry does depends on all of its rows,
and those in the replica's own bad block now exist only as they were afterwards. A replay with guesses for them could be checked only against the segments' checksums, which do not cover versions or history. So it could leave a replica that differs, and was rejected.
Telling a file's age from Pebble's sequence numbers was rejected too, since nothing durable ties those to entries, and a compaction can erase them.

A bad block among the replicas' own saved states [is mended at the start](pair-state-block.md), unless it had the only copy of a state that the log cannot bring back. `replica.TestAStateThatNoPeerHasHoldsUpNoOtherRangeAndLeavesItsRowsForARecovery` shows that.

A last model-run test flipped two bits on each node of a pair under load, mostly in the first blocks of files. It left 14 of 16 runs stalled, against 15 of 16 before [the last fix](bad-block-blinds-earlier-rows.md), and none gave a wrong row. So damage on every copy was still often fatal for a range.

## The contract

A range heals by itself while one replica is sound. Otherwise it stops where it cannot read, never answers wrongly, and shows in `status`. `ranges recover` then brings it back, and names what was lost.
The two tests above were marked as expected to fail, since they wanted the replica mended. They now require that it stops, and that a recovery finds the rows or names them.
`whole.TestBadBlocksOnEveryNodeCostOnlyTheRowsThatARecoveryNames` flips three bits among twelve rows on each node of one, two and three, under writes.

## What no rule can save

**A row that no copy can read.** Take two histories that differ only in the value of one write to a row, v in one and w in the other, where both have the same length and the same checksums in the segments' totals.
Those have 64 bits for each format, so such a pair exists for any row of a few dozen bytes. In both, the logs are then cut past the write, and the blocks that hold the row become unreadable on every copy.
All bytes that can still be read are now the same in the two histories, but for the unreadable blocks themselves, which a fault may overwrite with zeros in both. Any rule gives the same answer in both, so any value that it gives is wrong in one.
Calling the row absent is wrong in both. So a rule can only refuse, or go on with the operator's consent and say which keys it could not read.

**A write that only the lost members had.** A write is acknowledged once two of three voters have logged it. Take one history in which A and B log a write that C never hears of, and another in which it is never sent.
Then lose A and B. C and its observer are the same in both, so no rule can restore the write, or even tell whether there was one. That is why a recovery says "may be lost" of a whole range, and needs an operator.

**Entries after one that cannot be applied.** What an entry does depends on the rows that it names, through its conditions and additions. In the two histories of the first case, a later transaction can fail in one and succeed in the other,
and so change other rows, on which further entries depend. So a copy that is stuck counts only up to that entry. No acknowledged write is lost by that unless the replica that applied and answered it is lost too, which is the second case.

This does not prove that mending saves all that could be saved. Where a rule could do more, as in the two tests above, the price is now an operator's command and the rows that it names, and no longer the table.

The three proofs had an independent, model-run check, and hold. It found two ways to lose a cluster that they do not cover, which follow.

## Nodes that waited for each other

**How it showed.** A node with a bad block among its replicas' states answered nobody until a peer had supplied them. If every storage node that was left had such a block, none started, though each had what the others lacked. So `ranges recover` could not run either.

**Fix.** A start takes what the peers offer at that moment, and waits for none that is silent. The node runs the replicas that it has, and goes on asking beside them (`replica/salvage/resupply.go`).
A missing replica keeps its log and its vote, and its rows stay in `before-salvage`. When a peer has a state from which that log goes on, the node copies the range and replays the log, so writes that only this node had logged come back.
The store's mark of an unfinished salvage stays until then, so a restart or a crash in the middle of a copy takes the work up again.

A state from before a split must displace the parts. If those are running, the node restarts itself, and takes that state before any replica runs.

| Design | Why not |
|---|---|
| Lend saved states while still waiting to start | The lender may have to apply its log first, and to split. And a node whose peers are gone for good would still never start. |
| Start, and leave the rest to Raft's snapshots | A range whose majority includes the missing replica has no leader to send one, and a learner never sends any. |
| Restart for every late offer | Two nodes would restart together, and miss each other again. |
| Displace running parts in place | Their logs could be cut between the check and the replay, which would lose them. |

**What the test of whole nodes found.** Small states share a block, so two nodes often lose the same ones, and a range that has split off then needs a recovery. In 4 of 8 runs, repeats after that were applied again.
The outcomes were readable in `before-salvage`, but only the lost state listed their epochs. The node now finds the epochs among the keys. The state's locks and decisions stay lost, so the test lets nothing be in flight when the nodes stop.

**Test.** `replica.TestTwoNodesSupplyEachOthersLostStates` and the rest of `resupply_test.go`, `ranges.TestARangeWhoseStateIsLostKeepsTheOutcomesOfEveryEpoch`, `whole.TestNodesThatHaveAllLostStatesStart` and `whole.TestALoneVoterTakesItsLostStatesFromALearnerThatComesLate`.

**Cost.** A range that is supplied late is copied whole and unpaced, where a start copies only the differences, and the node installs no snapshot meanwhile.
The parts of a split go on while their parent is missing. If their logs are cut before a peer with only the older state returns, that state is of no use, and the parent needs a recovery.

## A second lost state

**How it showed.** There was only one `before-salvage`. If a second state was lost while the first was still missing, a recovery found that range's rows as they had been at the first loss.

**Fix.** Each loss keeps its own links (`store/archive.go`). The newest set lists the intervals that a replica has had since it was made. There the next set replaces it, deletions included, and elsewhere the next set's rows are ignored.

| Design | Why not |
|---|---|
| Take each key from the newest set that has it | A row that was deleted between the two losses would come back. |
| Let a set answer for the keys that its salvage deleted | A range can be supplied, change, and be lost again. |
| Strike a replica's keys from the older sets for good | A parent from before a split has its missing part's keys for a moment, with older rows. |

**What the test of whole nodes found.** A lone node drops the bad block and counts as sound again, so `ranges recover` saw nothing lost. Nodes now report their lost states, and a voter without its state does not count towards a majority in the plan.
And in two seeds of four, a state was given up although it was sound, even the meta group's. The lookup of its absent further parts ran into the next block, which was bad. The start now asks each file, and can tell those two apart.

**Test.** `replica.TestARecoveryFindsTheLatestRowsOfEachLostState`, `replica.TestRowsThatAReplayedSplitLeavesOutOutlastASecondLostState` and `whole.TestStatesThatAreLostInTurnAreRecoveredWithTheirLatestRows`.

## Recovered ranges that held up every rebuild

A model-run test damaged all three nodes, and recovered 16 ranges. Their founders were dealt out over the nodes, so each node had some range's only replica, and none could be spared for a rebuild. Nor could those ranges grow, since a damaged node takes no replica.
That lasted for the three minutes that were watched, in three runs of three, and no table could be exported. A sound fourth node did not end it.
Among damaged nodes the founder is now always the same one, so the others are rebuilt first. The same scene was then whole 21 s after the recovery, in one run.

## A node that was given up with a last copy

**How it showed.** Two nodes had a bad block in the same row, which nothing had read yet. The third met a bad block elsewhere, and was given up at once, since the others counted as sound. Its copy of that row was the last, so the range could never be copied again.

**Fix.** A node that has only bad blocks is given up after a trial of every one of its ranges, whatever the heartbeats say (`control/trial.go`). A store that cannot run at all is given up as before.

**Test.** `whole.TestADamagedNodeIsKeptWhileItHasTheLastCopyOfARow` failed in one seed of two before, and passes in six of six.

**Cost.** The node's ranges are read once more before its rebuild, one at a time and at the pace of a repair. Meanwhile it keeps voting, but does not compact. That was not measured on a large store.

## The meta group

The meta group's replicas mend each other as any range's do, and can fail to [in the same ways](#what-mending-leaves). No command recovers that group, so the cluster then needed a backup, even where each record could still be read somewhere.
It now [restores itself](../restoring-the-meta-group.md).
