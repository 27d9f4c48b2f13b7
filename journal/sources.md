# Sources: instants only where the tables are whole

## The problem

A follower of PostgreSQL can be written on the public interface alone: commit many source transactions at once, with a row for the position under `if_version`. A prototype did so, and survived 16 kills with a lag of 141 ms at the 99th percentile, at 5,000 rows a second. It had three faults that no client can mend.

- **A source transaction of over 9,999 rows has to be cut up.** With one of 300,000 rows cut into parts, two of three scheduled snapshots were torn. One had 80,022 wrong accounts, and `pull` verified it.
- **Its commits are serial.** 10,000 rows took 124 ms on one node, and it caught up at 24,000 to 31,000 rows a second on three replicas.
- **A follower that has stalled looks like one that has not.** Its rows were delivered as that night's.

## The rules at cluster version 6

The meta group's log already orders every verdict and every cut. So the source lives there, and each rule is a check in that log.

1. **A source's tables change only in the present turn of the present follower.** Its transactions always take two phases, and the request for the verdict names the turn. Its changes to the catalog name it too.
2. **A write either gives the new position, or is made while the tables are split.** The position moves in the entry that commits the rows. A split first says how far its writes may go, its *reach*, and the tables cannot be whole before that.
3. **A cut notes the sources that are whole, and only those get its instant.** A follower's write whose timestamp is from before the last cut is aborted and tried again, so the cut's place in the log is the instant.
4. **A split begins only once the tables are pinned at their present position.** That pin, the *hold*, is a snapshot with an ordinary lease and budget, and stands in for new instants until the split ends.
5. **No write passes a schedule's time until its snapshot has been taken.**
6. **A scan counts only if the source was whole at its timestamp.** It asks the meta leader afterwards.
7. **A change of owner is a revocation, and abandons the pins under way.** A recovery voids the position.

`meta/sources_model_test.go` explores 2,622,368 states: three transactions, two followers, requests that arrive at any time, a pin, a hold that may end, a schedule, a scan and a release. Each of its ten rules is needed, since the search finds a broken promise without it.
The model was written after the first draft of the rules and before any of it ran. Its first version could not show that the reach or the steps were needed, because each of its transactions set every row, and so a replay mended anything. With one that sets only some rows, it does.

## Options

| Question | Option | Why it lost |
|---|---|---|
| Fencing | A row with `if_version` in every transaction | It makes the parallel writes serial again, and fences no load or change of columns. |
| | The node's cached catalog, as for keys | A takeover would be a revocation, and so would each end of a split. A revocation aborts every ordinary transaction that is waiting for its verdict, and a follower that is catching up ends a split every second or two. |
| The position | In the catalog | Every commit would send every node a new edition. It is in the meta group's state instead, and nodes ask for it. |
| | In a row | The meta group could not tell at a cut whether the tables are whole, nor a schedule where they stand. |
| The position of an instant | That of the last verdict below its timestamp | Such a verdict can be logged after the cut, and a change of columns has no timestamp, so each pin under way would have to be kept up. Aborting the rare write that straddles a cut is one comparison. |
| Scans while split | A flag in the catalog | It needs a revocation at each split. Asking the leader costs one round trip, and only scans of sources pay it. |
| | Reading at the hold | Leaders keep replaced versions for a second or two, and history is only read in whole pieces. |
| Schedules | The follower watches the schedules by itself | One that is created just before its time, or during a split, is passed unseen. |
| | A late snapshot with later rows, when the tables cannot be whole at the time | Under five seconds it would not even count as late. The follower says instead that it *leaps*, and that time gets no snapshot. |
| Backups | An instant for each table within one snapshot | Every use of a snapshot's timestamp would have changed. A source is a further snapshot of the same name instead, and they end together. |
| Release | Compare the position's time with the request's | That trusts PostgreSQL's clock against the cluster's. The follower reads the end of the log after it has seen the request instead, and the request lapses unless someone is still waiting. |

A follower's commits cannot be pipelined. The verdicts could be chained by position, but a batch would then hold its locks while it waited for the one before, and its updates could not see that one's inserts. A split gives more parallelism, for the price of one pin.

## What the tests found

The fault suite has followers of an imagined database, whose state at any position can be worked out. They keep deposing each other, and give up with writes on their way, while other clients check exports, scheduled snapshots and reads.
Four storms on simulated machines checked 769 instants, and a run of six faults on real processes 74, all of them right. With the cut's check taken out, one storm reported 36 breaches.

- **The reach first had a time as well as an LSN,** and a position had to pass both. But a split may be announced up to a schedule's time, and a successor's replay ends at the same LSN with the last transaction's own time. That would have been refused for good. This came from reading, while the fault suite's follower was being written.
- **A request to follow that was held up on its way could depose the follower that had started since,** and leave the source with none. It is refused now, like a late deletion.
- **A follower that was deposed just after a node had died was told that its outcome was unknown,** because its first try had met a dead connection. A resume changes nothing that its caller must know of, so the client now gives the refusal itself.
- **A source that could never be whole again could only be deleted,** although its rows might be the last copy. `sources release --as-is` keeps them.

## What it costs

Three nodes and the client shared four cores of a busy machine, with one range of two narrow columns and its files in memory. These are the medians of two runs.

| Call | Ordinary table | Source |
|---|--:|--:|
| A commit of 10 rows | 1.3, 1.2 ms | 1.9, 2.3 ms |
| Of 1,000 rows | 13.5, 15.5 ms | 18.0, 19.4 ms |
| Of 10,000 rows | 115, 119 ms | 150, 124 ms |
| A page of a scan | 1.6, 2.0 ms | 2.3, 2.4 ms |
| A position with no rows | | 1.5, 1.1 ms |
| A split with its pin, and its end | | 6.6, 6.3 ms; 99 ms at worst |

The difference in commits is the second phase, which an ordinary write to one range does without. A follower's pin does not wait the usual 150 ms for other requests to share it.
Four lanes wrote 66,000 and 70,000 rows a second, which is no more than serial commits did on those four cores. Parallel writes gain only where there are idle cores and several ranges.

An ordinary transaction gains two look-ups of headers and a byte each way to the meta leader. `bench --dev 3 --rows 100000 --writes 6000 --reads 3000 --control 1s` on the same four cores, before and after in turn, kept the nodes at 2.02, 2.19, 2.21 and 2.22 cores, and at 2.04, 1.96, 2.20 and 2.40.
The median write took 5.6 to 7.1 ms, and 6.0 to 6.9. That shows no change, but the noise would hide one of a few percent.

A follower waits for its hold and for its schedules' snapshots, and so for room for a pin. Nothing else ever waits for a source.
After a recovery of the meta group every source is copied again, however large, since the last entries may be lost and the rows cannot say where they stand.
