# A deletion waits for the ranges, so that a read need not wait for the meta leader

## The problem

A read must hear from somebody whom a deletion had to reach, or [frozen nodes would serve a deleted key](bugs/frozen-clocks.md). That used to be the meta leader.
So every read waited for a batch, which took 8 of its 12.8 ms in a model of a large cluster, all reads paused for the meta group's elections, and one slow machine slowed them all.

A read hears from a majority of its range in any case. So we turned the duty round.

## The rule

**A change that takes a right away is complete once a quorum of every range concerned has it.** Until then it is pending, and gets 202.
Each node knows the last version of the catalog that took a right away. A follower gives that number when it confirms a read, the leader passes the highest on with the row, and the node that answers the client catches up to it first.

| Gap | Rule |
|---|---|
| A node has restarted, and forgotten the number. | Until its first heartbeat it says so, and the reads that it confirms ask the meta leader. |
| The deletion is checked against the range map, which lags. | A range's reads ask the meta leader until its node has been briefed with a map that shows its present generation. That briefing brought every earlier deletion, and any later one is checked against the right voters. |
| A node's folder was cloned, and the first process is only frozen. | The quorum is that of [commits](confirmed-replicas.md), in which an unconfirmed replica counts for less. |
| A new table has the name of one that could still be read. | It is withheld from reads, writes and pins. Otherwise one client could see the new rows, and a later one the old. |

The meta group keeps the list of pending changes, and the leader logs each one's completion. So a repeat of a complete deletion gets 204 from any later leader, even if a range has gone down since.

## Options for the lagging map

| Option | Against |
|---|---|
| No replica moves onto a node that lacks a deletion, and moves under way count as members | A new meta leader does not know which moves the last one began, and leaders end joint changes by themselves. |
| Each range logs the version | A deletion would wake and write to 20,000 ranges, and would wait for a full disk. |
| Every Raft frame carries the version | A restart forgets it, and a node votes before it has a catalog. |
| **A range that the map does not show yet asks the meta leader** | After a split or a change of members, that range's reads are as slow as before for about half a second. |

The first three were rejected on paper. So was a rule by which a read hears two of four neighbours and a deletion needs three of five: it would finish with any two nodes down, but waiting for two peers cost a prototype 258 µs a read against 210.

## The model

`route.TestNoOrderOfEventsGivesAWrongRead` searches every order of one read, a rival's election and write, a deletion, restarts, an old disk, a clone, and the map's lag. It calls the product's arithmetic of quorums.
A commit is one step there, since [another model](confirmed-replicas.md#the-model) has the logs.

| Search | States |
|---|--:|
| Three voters, with one restart; with two | 112,662; 580,110 |
| A pair and its survivor | 80,656 |
| A lone voter that grows to three | 325,087 |
| Five voters | 1,045,092 |
| A split | 145,656 |
| A demotion; a promotion, each with an old disk | 4,063,630; 3,592,536 |
| A move | 4,487,438 |
| Nodes that are given up, with a deletion or with a recovery | 60,240 |

None gives a wrong read, and each of the 17 flaws in `route.TestEachRuleOfAReadIsNeeded` does. Our first model gave false alarms, because it let a rival use votes that the logs would have refused.
One planted flaw turned out to be none: a joint range that asks only its old voters is safe, since every quorum has a majority of those.

The model has one range, and no catalog of nodes. So it missed that the meta leader took every voter to have heard unless it knew otherwise. A model-run review found three that might only be frozen:
one that was removed and had left the catalog, one whose address an empty node had taken, and one whose clone lacked the range. With each of the first two, whole nodes served a table after its deletion got 204.
A voter now counts only if it reports a confirmed replica, or has been given up.

## What no rule can tell

This section assumed that a range's majority must serve by itself. That was a choice, and [a read now hears from the meta group's voters too](bugs/frozen-after-give-up.md).

Let two of a range's three voters be frozen with their clocks, and wake out of the meta group's reach. They hold the same bits, and get the same messages, as two that were never frozen and whose meta leader has just died.
Those must serve, or reads would wait for the meta group's elections. So the frozen two serve too, until they hear from the meta leader or their own clocks have counted 4 s.

The cluster therefore lets nothing that they could contradict happen without one of them, except on somebody's word that they are gone. These are such words:

- `nodes give-up`.
- `ranges recover`, for those of the range's nodes that stay silent.
- Starting both nodes again elsewhere, from copies of their disks. The others cannot tell that from a power cut.

If the word was false, the two can answer point reads from their old rows and keys for those 4 s. They commit nothing, and serve no export, because those still ask the meta leader.

## What it costs

A key's deletion is pending while any range lacks its majority, and a lost table's name is in use until its nodes are given up. `nodes remove` no longer suffices for that, since it does not say that a node has stopped.
Three tests expected otherwise. Two now give the nodes up, and `TestADeletionWaitsForTwoFrozenNodesWhichThenNeverServeTheKey` has replaced the one that deleted a key behind two frozen nodes.
