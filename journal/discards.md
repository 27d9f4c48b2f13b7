# A copy of every entry that a log discards

**The problem.** Raft replaces only entries that never committed, unless disks have gone back. If two have, a third node may hold the only copy of an acknowledged write, and its disk is the same as if the write had never committed.
[Earlier fixes](bugs/witness-lacks-mark.md) wrote out the logs' tails when a node had missed a waiver, and each review found another way round that trigger. In the last of those stories, the only copy was destroyed in 14 runs of 16.

**The rule.** A node keeps a copy of any log entry that it discards without knowing it to be committed. It asks for no waiver and gives no warning, so a needless copy is harmless. The cluster still goes on without the write, which is forced.

## How it works

An entry leaves a log in two ways, and each has one place in the code.

- **`Log.Append`** sees every replacement, every snapshot and every removal of a replica. It adds the copies to the very record that discards them, as entries of a group of their own, which trims carry along. About a second later the node writes them to `discards/` as operations in JSON, and then drops that group.
- **`Folder.Sweep`** deletes a set-aside store. It deletes the rows first, which makes room, and then reads the tails out of every intact record of the log. There may be no catalog yet, so they are decoded later.

An entry is known to be committed if the saved commit index covers it. For a snapshot or a removal, it is also enough that this process has applied it. A replacement cannot go by that, since a replica may apply an entry before the one that it replaces has left the log.

A verdict has no rows, and a cluster that loses one aborts prepares that did commit. So a discarded verdict is written out with the prepares that the node's logs still have.

| Option | Result |
|---|---|
| Write the tails out after a waiver, and admit no peer until then | It missed a node that answered, and one that was rebuilt. It kept a node with a full disk out of the cluster. It has been deleted. |
| Write the tails out at every start | It lost the key in none of 32 runs, but does nothing for a node that keeps running. |
| Write a file from within the append | A prototype lost the key in none of 16 runs, and eight kills during 45,514 commits left no file. But it puts two syncs for each range into a failover, and stops the log on a disk that has no room for a file. |
| Keep the old segments, in which the entries still lie | Those are the room that a full disk needs back, and they hold dropped values. |
| **Copy within the log's own record** | It is atomic, and takes no sync, no new file and no room beyond the segment's. |

**No new version.** The record's format is the same. The copies' group has no replica, so release 0.5 takes it for the log of a removed one and drops it at its start. Waiting for version 6 would have left an upgrading cluster with neither mechanism.
A folder of 0.5 that still owes its tails has them in its log, where the rule covers them.

## What bounds the copies

A file goes after 30 days of the cluster's time, which no wrong clock moves, or with its table. A dropped column is erased from the files, and the log is wiped if its copies may have had one. No bound on size deletes a file, since that could be the one that matters.

## On real nodes

Three nodes were rolled from release 0.5, and took 33,357 commits from 16 clients. Three times, two were paused, all were killed, and the third returned last. No commit was lost, and the two that could write their copies out had two files, of 11 KB together.
The other's folder for them was blocked. `ranges rescue` read its copies from the log, and release 0.5 then started on that log as the same node. That was one run.

## What went wrong

- The first version cached the copies like any fresh entries. Nothing applies them, so they stayed in memory, which the log's model test showed.
- The earlier files had the row that an addition would leave. The copy has the addition, which is what an operator must send again. So the stories now end with a put, which no earlier count can pass for.

## What is left

An entry whose own bytes are damaged cannot be copied. A discarded verdict is kept without its rows if the node has no replica with the prepare, if a snapshot has replaced that first, or if its whole store is swept.

**Tests.** `raftlog.TestAnEntryThatIsNotKnownToHaveCommittedLeavesACopy` and its neighbours, those of `rescue`, `whole.TestAWitnessThatRestartsBesideTwoOldDisksKeepsItsLastWrite`, which has 32 seeds, and `whole.TestAWitnessThatIsRebuiltBeforeItReturnsKeepsItsLastWrite`.

**A model-run tester** cut off each of three nodes in turn under 24 writers, went back to 0.5, and dropped a column there. Its values stayed in the files until the nodes were upgraded again, and had left every file of the folders four minutes later. The files took tens of kB, so their size was left without a bound.

## The rules at cluster version 6

A node keeps a copy of every log entry that it discards without knowing it to be committed, whether a new leader replaces it, a replica is removed or sent afresh, or the node is rebuilt.

A file is named for its table, or `catalog`, and for the time at which it was written. Each line is an operation (`put`, `delete`, `add` or `check`), a change of the `catalog`, or some other `command` of a range. An entry that fits no known table is kept `undecoded`, in base64.
