# Putting a new range in a lost one's place

**The problem.** When two of a range's three disks were lost, the third copy still existed, and no command used it. The table could not be exported, so its intact ranges could be read only by someone who knew every key.
The remedy was to load the last backup. A range with [bad blocks on every replica](bugs/bad-block-on-every-replica.md) had the same one.

## A new range, and not a smaller group

| Option | Why not |
|---|---|
| Rewrite the survivor's members, so that it votes alone | It keeps the range's id and log positions, which the old majority may go on using if it returns. It needs other mechanisms for an observer, for no copy at all, for a missed split, and for bad blocks. |
| Export what can be read, and load it again | It costs the whole table's time, and loses versions, locks and the outcomes of repeats. |
| **Copy the rows into a new range with a new id** | It copies a range even where the survivor is whole, and it drops the history. But it is one mechanism for every case. |

The new range's generation leaps to a later *era*, so the map's old rule, that the higher generation wins, keeps the old members out for good. The catalog keeps each recovery, since they may return at any time.
A replica is retired if its *first* key lies in a recovered range of a later generation. The left half of a split keeps the group, so that key names the group even in a copy that has missed splits.

## The model

`recovery.TestNoOrderOfEventsLosesTheBestReplicaOrLeavesTwoGroups` visits 73,261 states: two old members that may return, a survivor, a spare node, restarts, and up to two recoveries. It has one key, and so no splits. Each of five rules is needed:

| Without this rule | The model finds |
|---|---|
| Each request carries its range's era | A node that has the new map is answered by an old group that has not heard. |
| The end waits until every node that serves has the catalog | A node with the old map is answered by the old group. |
| The founder replaces its own old copy in one atomic step | A crash between erasing and installing loses the only copy. An ordinary snapshot erases first, so imports learnt to carry deletions. |
| Old copies are deleted only after the end | The source is gone before the founder has read it. |
| A source is read only once it has stopped | It acknowledges writes that the new range lacks. |

My first plan made retirement durable with a tombstone, to fence a survivor that restarts. That misses a member that has never heard, and the era in each request covers both.

## What counts as lost, and as best

Silence alone does not say that a node is gone, and `--yes` in a script must not turn a restart into a loss. So a plan refuses while a node that may have a copy is down, unless it has been given up or removed, or has been silent for `--dead-after`.
A recovery gives no node up, so one that returns still has its other tables' replicas. The operator agrees to a hash of the plan, which no late copy of the request can match again.

Copies are ranked by era, then by which has split off from which, and then as Raft would elect them. Each counts with its whole log applied, since a follower hears of a commit only with the next message.
That can also [apply an entry that was never committed](bugs/recovery-invents.md). Dropping the tail would instead lose the last acknowledged write nearly every time. The log is applied in memory, so a plan changes nothing, and an uncommitted split creates no replica.

Pebble's scan stops at a bad block, and a block of a small file can span a whole range. So a damaged store is read a file at a time, and merged by sequence numbers. A bad block then costs only its own records, and [the older versions beneath them](bugs/recovery-invents.md).
Where the best copy is in doubt, each row's latest version is taken from the copies down to the first that is not. A replica whose state is unreadable still gives its rows, as the last choice.

## Transactions and instants

The new range keeps the best copy's locks, decisions and outcomes, and its attempts are settled as any whose coordinator has gone. It commits none that it anchors, since it may have aborted them in the lost entries.

**A wrong turn.** I first let a recovered range abstain on attempts that span tables, so that a forgotten vote could not abort them elsewhere. That tears an attempt of two ranges although no entry was lost, if the one that voted is recovered later.
A plain vote is wrong only if three ranges take part, one has committed, and another is down throughout.

Every instant of the table ends, except for exports that have passed the lost keys. A whole survivor could have kept its history. But whether it is whole is known only after the copy, so exports would need a second way to end.

## Mending stays

The code that mends a replica from several damaged peers could go only if a recovery saved as much. It does not: mending needs no operator, keeps exports and snapshots, and also serves the meta group.

## Small clusters

A node with a bad block can neither compact nor scan, and a cluster of one or two cannot rebuild it. So it now mends what it can from its peer, and writes each bad file anew once later deletions cover the block.
The new file has the old one's name and length, and takes its place at a restart, since Pebble caches blocks by their offsets. Copying the whole store would have needed twice the disk, and a long stop.

## What the tests found

The stories in `rigs/whole` lose two members in turn under the fault suite's clients, so the survivor has every acknowledged write and the usual checks apply in full. They also cut the power during a recovery, bring the old majority back, and leave only an observer.

- A damaged source was given up as soon as the map no longer named it, before it had been read. A node that a recovery needs is now held.
- A sound learner that still waited for its snapshot made a range look able to heal.
- A node restarts when it meets a bad block, and that is mostly while it sends snapshots for a lost peer's successor. It came back [unconfirmed](confirmed-replicas.md), so its ranges waited for an operator.
  It now hands its confirmations to the next process in memory, where no image can bring them back. They count only with the same store and all of its log, and if no peer that answers knows a later run. If none answers, the old process must have been in touch with the meta leader.
  A clone that has taken over, unknown to all of those, would defeat that.

## The rules at cluster version 6

[`ranges recover`](../docs/failures.md#recovering-a-range) never revives a lost range. It puts a new one in its place, whose generation is in a later *era*, in three steps that the meta leader repeats until they succeed:

1. The catalog records the new range. Every node that hears of it stops the old replicas, and keeps their data. Each request carries its range's era, so an old replica that has not heard answers no node that has.
2. One node reads the old replicas, each with its log applied in memory. It measures the totals afresh, keeps the locks, decisions and outcomes, and installs the only new replica in one atomic step.
3. Once every node that serves has heard of the first step, the old replicas are deleted. A node that was absent writes its rows out first. The range then gets its other replicas as any does.

- A row that a bad block may have replaced is left out, and its older version is kept in `rescued/*.older.ndjson` on the node that rebuilds the range, which logs that.
- A replica's log is applied past any bad block. If a transaction within one range depended on a row in that block, or might have been refused for that row's size, and no replica knows how it went, its rows are left out and listed too, as are those that depend on them. That file then has up to eight versions that each may have. The writes that were under way at a source are also [kept in a `.pending` file](../docs/failures.md#writes-that-the-cluster-went-on-without) there.
- A replica that has lost its saved state cannot apply its log. If it has come furthest, its stored rows are taken, but those that its log may have changed are left out, and that file has their logged versions.

The list of torn transactions has 10,000 at most, and reaches back about two million commits of the cluster. If that is not enough, the command gives a timestamp after which any may be torn.
