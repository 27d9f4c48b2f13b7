# The meta group decides every commit

## The problem

On 64 machines, with 150,000 row writes a second and Zipf 0.99, 47% of transactions committed. [One cause](bugs/hot-range-collapse.md) was the cost of waiting. The root was the waiting itself.

A read shows a row as it was at a timestamp, so a committed write cannot be shown while another holder of its key might still commit below it. Only that holder's coordinator and its anchor knew.
A hot key has hundreds of holders from all nodes, so each of its writes waited for the slowest machine in the cluster. If the anchor was down, it [waited for good](bugs/hot-key-504.md).

## The rule

**The meta group decides every attempt that takes locks, and gives it its timestamp in the same entry of its log.** Commits are logged in the order of their timestamps.
So it knows of any attempt that it has committed, or that it can only commit above all that have. A range in which a commit waits asks it about the other holders, and goes on with the answer. Nobody is aborted for being slow.

That one protocol has replaced two: the anchor's decision, and [the votes of a transaction over several tables](bugs/lost-range-tears-other-tables.md). Both remain only to replay and settle what an earlier release has left.

## Options

Only the last was built.

| Option | Against |
|---|---|
| Show adds out of order, since they commute. | A version would no longer name one value. A client could read a version, a lower add could arrive, and a put with `if_version` would then erase it. |
| Answer writes at once, and have reads wait. | A quarter of reads are of hot rows. |
| Abort a holder that lags. | Everybody still waits for the time limit. A slow coordinator either starves, or is given longer and holds up the rest. A holder whose anchor is down cannot be aborted. |
| Ask the holder's anchor to promise a later timestamp. | The key then waits for the slowest anchor in place of the slowest coordinator. |
| Let the hottest key's range decide, and take the timestamp itself. | It frees only one key of a transaction, and cannot serve two tables, where no range may decide alone. |
| Have the ranges vote on every transaction that meets a holder. | Most meet one, and each would need a Raft round more in every range. |
| **The meta group decides.** | A transaction whose coordinator led its anchor takes a round trip more, and one group takes part in every commit. |

We had rejected the last before, for its load, without measuring that. Every transaction already asked the meta leader for a timestamp, in batches. The same batch is now one entry in its log.

## Hazards

| Hazard | Rule |
|---|---|
| A deposed meta leader issues old timestamps. | A timestamp counts only in an entry of the term that issued it. That entry's commit is the confirmation, so none is needed before it. |
| A key or table is deleted between the check and the timestamp, or the coordinator's clock was frozen. | The request names the catalog that it was checked against, and its deadline. The leader asks for an abort if either has passed. |
| A commit is forgotten, and a range's deposed leader takes it to be still open. Its preview would contradict its log. | The answer gives the highest forgotten timestamp. If a holder could be below that, the answer goes through the range's log. |
| A late copy of a request gives a forgotten commit a second timestamp. | A commit that was asked for twice is left to the sweep. |
| Verdicts pile up while a range is down. | Nothing new can be prepared there, so only the commits that were under way remain. They move from memory to the store after 15 to 30 s. They are no part of the catalog, so no briefing has them. |

## The model

`txn.TestNoOrderOfVerdictsAndFindingsShowsAWrongRow` searches every order of some deposits' prepares, verdicts, previews, commits and ends, with inquiries and a change of leader. It runs the product's two state machines.
Two deposits give 10,675 states. Three, with no change of leader and nothing forgotten, give 56,748.

**It found a wrong read that the earlier design had too.** A leader is confirmed for a read, and pauses. Its successor prepares and commits an add. The old leader then previews a higher commit that it had prepared itself, and the read takes that row, which lacks the add.
The simulation had passed 1,500 seeds, since its reads take no time. A read now takes only a preview that was there before its confirmation, and otherwise the store's row.

## The sweep

Aborts, and commits that no coordinator reported as finished, stay in the store. Once one is 15 minutes old, the meta leader has every range log that it needs no verdict on an attempt from over 5 minutes ago, and the group then forgets those.
A range refuses while it is in doubt about such an attempt, or could still prepare one.

`txn.TestNoOrderOfASweepTearsATransaction` searches every order of one attempt over two ranges, a younger holder, pleas, late outcomes and a sweep, on the product's machines. None of its 14,807 states tears the transaction, and each of three planted flaws does. It has no splits or changes of leader.
Its first draft let a prepare arrive twice, and failed. So the protocol depends on a prepare being delivered at most once, as `txn.Cluster.Send` promises.

**It could starve.** A leader first tried a sweep after a minute in office. With a power cut every 41 s, nothing was forgotten in 25 minutes and 39 terms (`whole.TestVerdictsAreForgottenThoughNoMetaLeaderLasts`).
A leader now tries after a second, and doubles the pause up to that minute. A try wakes no range unless a verdict is due.

## Measured

Each figure is from one run of `tidemark bench --dev`, with a round trip of 2 ms, on a host that other jobs kept busy.

| Load | Nodes | Committed | Median, ms | p99 |
|---|---|---|--:|--:|
| 6,000 transfers a second to one account. 16 nodes on 6 cores are stopped for 20 ms of every 100, and two of them for 60 of 200. | `3d4643c` | 69% | 6,600 | |
| | Just before, with the new client | All | 140 | 264 |
| | This change alone | All | 72 | 138 |
| | With later changes, beside the run of "just before" | All | 79 | 167 |
| 15,000 to one account, on 3 nodes that share 5 cores | `3d4643c`, with the new client | All but 2 | 222, rising to 3,031 | 6,062 |
| | With [crowded ranges](crowded-ranges.md) too, two runs | All | 25, 46 | 1,098, 153 |
| The same, each transfer over two tables, on a host that was 87% busy | With crowded ranges too | All | 67 | 2,130 |
| 7,000 row writes a second, uniform keys, 940 replicas on each of 3 nodes | Just before | All | 19.2 | 30.7 |
| | This change alone | All | 20.6 | 32.0 |

So in that model the collapse was already gone without this change, which halves the hot writes' time. The other writes' median went from 70 ms to 64 and 82.
Four more runs of it, two with each design, did not finish while the host was swamped.

With uniform keys it costs 7% of the median, and CPU went from 3.05 to 3.14 cores. At 15,000 a second the nodes' cores are nearly full, and a p99 of over a second is a 429 and its repeat.

**The meta leader's load.** A throwaway build had 16 nodes ask as 96 would, each with a batch of pleas and an inquiry every 8 ms, of a meta group of five. All shared 8 cores.

| Commits a second | The leader's cores | Mean wait for a verdict |
|--:|--:|--:|
| 72,000 | 1.6 to 1.7 | 3 to 7 ms |
| 287,000 | 1.9 | 13 ms, and it then fell behind at 267,000 |

The cost follows the 24,000 requests a second, and hardly the commits. The state machine takes 1.8 µs for each (`BenchmarkVerdictBatch`). So the ceiling there was about 270,000 a second, and 96 real links would cost more system calls than these 16.
By the encoding, a commit puts about 60 bytes in the log, which is 4 MB a second at 70,000. Sending an inquiry with the same node's pleas would halve the requests, and was not built.

In the fault suite, killing the meta leader held writes up for 0.70 s. We did not measure whether a large command of the catalog delays commits more than it delayed timestamps. They now queue behind it in the log.

## The leader's limit

The leader's cost follows the batches, and hardly the commits. In [a trial](#measured) of release 0.4's design, 16 nodes on one machine asked as 96 would, and 72,000 commits a second took 1.6 to 1.7 of its cores.
It fell behind at about 270,000, which bounds the whole cluster's transactions that take locks. *By extrapolation*, four times production (256 nodes and 80,000 ranges) also takes 0.8 of a core when idle.

## The rules at cluster version 6

The meta group keeps a commit in memory until its coordinator says that every range has logged it. It keeps any other verdict until every range has logged that it will never need one so old, and from then on judges no attempt of that age.
It also keeps a *trail* of the latest commits with their ranges, from which a [recovery](../docs/failures.md#recovering-a-range) finishes or names those that a replica has missed. That covers half a minute while all nodes are well, and otherwise up to 64 MiB.

Each node asks for its timestamps and its verdicts in batches. The meta leader confirms its term before it gives out timestamps, as a range's leader does for a read.
Each new meta leader skips a random number of timestamps, so that a cluster which is rolled back does not issue the same ones again.
