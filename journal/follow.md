# Following PostgreSQL: the stream, and what it leaves out

## The problem

Nobody's ledger is in Tidemark yet, and `COPY | load` needs the writers stopped. A prototype follower copied at the slot's snapshot, and committed many source transactions at once with a row for its position.
It had a lag of 141 ms at the 99th percentile at 5,000 rows a second, and caught up at 24,000 to 31,000 rows a second on three replicas, or 325 without batching.
It stopped at an unchanged TOAST value and at a transaction of 10,000 rows, and silently lost a transfer when its slot was made again.

[Sources](sources.md) has the cluster's half of the answer. This entry has PostgreSQL's, where the difficulty is that **logical replication does not send everything that changes a table's rows.**
It says nothing of a column that is added with a default, of `ALTER TYPE ... USING`, of a partition that is attached, detached or truncated, of a renamed enum label, or of a table that was out of the publication for a while.

## The rules

1. **Before a batch is written, the catalog is looked at.** One query sums the `xmin` of the catalog's rows for the publication, without locking a table. So it also shows a change that was undone. Its snapshot must have every transaction of the batch, since the stream can send a commit before that is visible.
2. **What the stream leaves out is read from the tables.** That is [a whole table](bugs/follow-guesses.md) or one row. Such rows are *ahead* of the stream. The cluster is told how far before they are written, and applying the stream up to there makes every row exact.
3. **A crash is the same case.** After a kill within a split, any row may be ahead up to the split's reach. So is any row of a copy that was resumed from a second snapshot. There is one way to recover, which is a new session from what the cluster has stored.
4. **The slot is confirmed only up to a stored position.** So a slot that is further on was advanced or made again. That is checked after the stream has started, when nobody else can move it.
5. **The log has a mark of the follower's after all that it has taken.** A log that lacks it [is another](bugs/follow-unseen.md#a-server-that-was-put-back), whatever its identifier and timeline say.

A follower that keeps up commits up to 10,000 rows together with their position. Otherwise it splits, reduces up to 120,000 changes to one write for each key, sorts those, and sends them in 16 transactions of 1,000 at a time. It holds about three such batches, whatever a transaction's size.

`changes/replay_test.go` searches 160,100 states with the real reduction: every history of four transactions on two keys, every cut into batches, any number of crashes that each keep any of a batch's writes, and copies whose keys are from any two moments.
It was written after the first draft, which it passed.

## Options

| Question | Option | Why it lost |
|---|---|---|
| A key changes, and a large value is not sent | Write the new row before deleting the old, and read the old from the cluster | On a replay the old key may hold another row. 222 of the model's histories go wrong. It is kept for rows that are not ahead. |
| | Store a position within a transaction | It does not help a resumed copy, or a row that enters a row filter, so rule 2 is needed anyway. |
| | Require `REPLICA IDENTITY FULL` | It puts every large value in the log at each update. |
| Changes of definitions | Event triggers | They need a superuser, and objects in the user's database. |
| | Trust the stream's descriptions | They come only with the table's next row, and show no default. |
| The first copy | Transactions, by ranges of `ctid` | They cost ten times the CPU of a load, and a row can move to a block that has been copied. |
| | All parts' bounds in the note | 5 TB has 40,000 parts. Each bound is noted just before its part is sent instead. |
| Values | The binary format, as `sync` uses | Arrays, ranges and extensions' types would each need a printer. |
| `sources verify` | Have the follower stop at the snapshot's position | It has passed that before the position is known, and must never pause. The verifier corrects PostgreSQL's totals from a slot of its own instead. |
| A table leaves the publication | Keep it as an ordinary table | Partners would take its stale rows for tonight's. |
| Large transactions | PostgreSQL's streaming of open ones | It would save the wait for their decoding, but needs a spool on a disk, and the follower has no local state. |

## Wrong guesses

- **That a new file may be explained later.** `TRUNCATE`, `VACUUM FULL` and a spell as an unlogged table look alike in the catalog. The first draft went on declaring positions until the stream had failed to show a `TRUNCATE`, and a test exported rows without an unlogged update. The second waited for the `TRUNCATE`, which [proved too little](bugs/follow-unseen.md#a-spell-as-an-unlogged-table). A table that the publication names cannot be unlogged, and needs none of this.
- **That every row is ahead once one is.** Then each changed key had to be read from PostgreSQL, and each read put the reach off again. At about 15,000 changes of keys a second the source was not whole once in 40 s. `changes.Ahead` now keeps the keys that were read. At under 4,000 a second the fault hid, since a batch soon came without any.
- **That every `TRUNCATE` can be a fresh copy.** That is simpler, but a copy skips the scheduled times that it passes, and nightly jobs truncate at just those times.
- **That pausing after a short read would spare both sides wake-ups.** On 600,000 rows the reader alone took 3.7, 3.7 and 3.6 s, and with a pause of 200 µs 4.7, 4.0 and 4.1 s. `pg_recvlogical` took 3.6, 3.8 and 3.8 s.

## Figures

    TIDEMARK_LONG_TESTS=1 go test ./internal/rigs/following -run '^$' -bench . -benchtime 1x

PostgreSQL 15, the follower and three nodes shared one guest of 32 cores, and the two builds took turns. The nodes synced their logs, and PostgreSQL did not. Each backlog has a million rows. `pg_recvlogical` read a copy of the slot into `/dev/null`.

| Backlog, seconds | `pg_recvlogical`, six runs | First build | With rows read in place, chunks shuffled, and a batch prepared while the last is written |
|---|---|---|---|
| 250,000 transfers, a few accounts hot | 6.0 to 8.6 | 11.5, 10.3, 8.4 | 8.8, 10.4, 8.4 |
| One update of every row | 6.8 to 9.0 | 12.0, 11.5, 10.6 | 10.1, 10.2, 10.8 |
| One insert | 6.3 to 7.3 | 12.7, 12.4, 13.2 | 11.6, 14.2, 11.6 |

Those three changes were not timed apart, and their gain of about a tenth is within the spread of the runs. Before them, `pglogrepl`'s parsing was 18% of the follower's CPU, and reducing a batch 11%.
A first copy of a million rows took 1.1 to 1.9 s, and `sources verify` 0.7 to 1.3 s.

**The target, which is the pace of `pg_recvlogical`, is missed: the follower takes 1.2 to 2.0 times as long in the same run,** at 70,000 to 119,000 rows a second.
Its reader alone keeps that pace, and the guest was mostly idle. What waits is a range, which applies its rows on one core: a profile of one node during the insert has 3.3 s of 4 in that loop, of which 1.4 s look up the rows that are to be replaced.
Consecutive keys lie in one or two ranges, so more lanes cannot help. Splitting ahead of the writes would help only while ranges are smaller than a batch, and ranges with rows never merge. The way on is a cheaper apply for a run of new keys.

At 20,000 rows a second on that guest, in runs of a minute, a point read showed a commit after **125, 95 and 81 ms at the 99th percentile,** where the target is a second. The medians were 26 to 28 ms, and the worst 179. The first build had 138, 108 and 80 ms.
With PostgreSQL, its writers, the follower and three nodes all on four cores of a busy machine and their folders in memory, two runs had 507 and 246 ms, and 948 and 346 at worst.

`TestEveryExportEqualsTheSourceThroughKills -rows 1000000 -rounds 1` was run on the first build, and again on the last. It kills the follower during its copy, and then, each during a transaction of a million rows, kills it, hangs it beside a second, and kills a node, PostgreSQL, and both with all nodes.
All 456 exports at 21 positions, and then all 486 at 28, equalled a replay of `test_decoding`'s output that shares no code with the follower.

## Under pgbench, and on other releases

    TIDEMARK_LONG_TESTS=1 go test ./internal/rigs/following -run UnderPgbench -timeout 20m -args -pgbench 1000 -rows 1000000 -rounds 1

That has the same faults under `pgbench` itself, at scale 10 and a rate of 1,000 transactions a second, which the large ones and the crashes hold up. Its history table is given a key. Each fault comes during an update, an insert, or a deletion and insertion, of a million rows.
PostgreSQL is stopped in its immediate mode and does not sync, so no run has lost its page cache. These runs followed [the last fixes](bugs/follow-unseen.md), with everything on four cores of a busy machine. Every export equalled the replay.

| PostgreSQL | Seed | Transactions | Exports | Positions | The package's other tests |
|---|--:|--:|--:|--:|---|
| 18.6 | 1 | 206,000 | 576 | 33 | All pass. |
| 15.18 | 3 | 224,000 | 632 | 32 | All pass. |
| 15.2 | 2 | 225,000 | 608 | 40 | One cannot be set up, since that build lacks an ICU collation. |
| 15.1 | 2 | 237,000 | 564 | 33 | The same, and **with a list of columns the follower tried again for ever.** |

Release 15.1 sends an old tuple with all of the table's columns, whatever the publication lists. It is refused, as are [all from before May 2025](bugs/follow-guesses.md#the-rule). Releases 16 and 17 have not been run.

On 18.6, two more trials ran once and were not kept. In one, 175 crashes of PostgreSQL or kills of the follower, with the server busy, idle or writing other tables, never made it take the log for another.
In the other, 547 rounds of random attaching, detaching, truncating and moving of rows, two thirds of them with the follower down, each ended with equal rows.

| On those four cores, seconds for a million rows | `pg_recvlogical`, 15.18 | Follower | `pg_recvlogical`, 18.6 | Follower |
|---|--:|--:|--:|--:|
| 250,000 of `pgbench`'s transactions | 5.5 | 8.9 | 5.2 | 8.9 |
| 250,000 transfers | 6.3 | 13.3 | 6.0 | 13.3 |
| One update | 6.5 | 16.3 | 6.5 | 17.1 |
| One insert | 6.2 | 16.5 | 5.7 | 16.8 |

**So on four cores the target is missed by 1.6 to 2.9 times,** in one run each. The build before the marks took 18.3 s for the insert, beside 6.2. The runs on 32 cores were not repeated.
Here the cores are the limit. Once PostgreSQL had read the insert, the three nodes took 2.8 cores, the follower 0.35 and PostgreSQL 0.2. Nearly half of the follower's 5.2 s of CPU read and decode the stream, and a quarter encode its writes. So no change to the follower alone gains much, and none was made.

| Lag at about 20,000 rows a second, in ms | Rows a second | Median | p99 | Worst |
|---|--:|--:|--:|--:|
| `pgbench`, 18.6 | 19,962 | 31 | 92 | 156 |
| `pgbench` with 4 clients, which fell short of the rate: 15.18, 18.6 | 19,434, 16,583 | 22, 22 | 65, 47 | 172, 100 |
| Transfers: 15.18, and 18.6 twice | 20,000 | 26, 24, 24 | 61, 51, 52 | 130, 96, 144 |
| Transfers, 15.18, before the marks | 20,000 | 25 | 55 | 132 |

The folders were in memory, so a mark's sync cost nothing. On a real disk each batch waits for one more.

## What it cannot see

A partition that is attached with rows and leaves again between two looks, with no write to it. The positions in between lack its rows, and [no rule can see that](bugs/follow-unseen.md#what-no-rule-can-see).

## What it costs

A fresh copy goes to the present, so the scheduled times that a follower had yet to reach get no snapshot. Dropping one old partition copies the whole table, since its rows can no longer be listed.
A follower that starts again goes back to the last whole position. So one that was behind, on starved cores, with a fault every 5 s and a table copied afresh now and then, was not whole once in two minutes, and caught up when the faults ended.
A snapshot waits for PostgreSQL's open transactions that have written.
