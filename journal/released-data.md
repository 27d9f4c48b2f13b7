# The data of every release, and the upgrade from 0.5

**The problem.** Golden files showed that a released cluster opens. Nobody had given cluster version 6 all else that the released programs leave behind, or rolled a cluster of the real 0.5 to it.
Backups, Delta tables and `load --changes` had each been tested alone. A model that had written none of the code ran what follows, on three cores of a busy machine, so its times are only rough.

Each program was built from its commit. The judge was a replay of the acknowledged transactions by their timestamps, in Python, with pyarrow and `deltalake` as readers, and SeaweedFS as the bucket.

## What each release leaves behind

Each release ran three storage nodes, and from 0.2 two export nodes, with 70,000 rows, three writers and two named snapshots. It made copies and backups, and was killed within downloads.
Then all nodes were killed under those writes, and this release started on their folders. No node was rebuilt. Every table was right at both snapshots and at present, before and after `upgrade finish`, and each write that the kill had cut took effect once.
All seven ran twice: into `05bb1002`, and into `901f1a80`, where the upgrade was finished before the downloads went on.

| Written by | Copies that verify, and serve as a base | Unfinished downloads that went on | Backups that restore |
|---|---|---|---|
| 0.1 (`1dd3f3f`) | NDJSON and CSV, plain and compressed. Parquet serves only as a base. | 8 of 10, and one by `Range` | Its manual's recipe |
| 0.2 (`4dc95b4`), 0.3 (`3d4643c`) | Those, and Parquet | All 11, and one by `Range` | The same |
| 0.4 (`cc3de3c1`), 0.5 (`027a84c0`), `3411b207` | Those, folders, signed parts, half of two shards, a slice, and changes in five formats | All 14, and one by `Range` | Whole, killed, and half of two shards |
| `05bb1002` | Those, and `sync`'s folders, Delta tables and PostgreSQL | Those, and a `sync` | Those, encrypted, in a bucket, and continuous, which went on by changes |

A partial backup of 0.5 restored, and so did a shared restore that 0.5 had begun. A source of `05bb1002` was followed on, and `sources verify` found it equal. Those, and the PostgreSQL target, ran once.

**What does not carry on.** All of it fails aloud or costs only time.

- `verify` refuses a Parquet file of 0.1, and an unfinished one starts again, as [since 0.2](parquet.md). Mending that would keep a second writer and reader for one release's files, which other tools read well.
- `verify --export` needs digests or a SHA-256, which an ended export of 0.1 lacks. `--checksum` accepts those copies.
- `pull --changes` refused the plain CSV of 0.1 to 0.3 and the compressed CSV of 0.1 and 0.2, since nothing proves them. The NDJSON passed, probably because the same key had just pulled that instant again.

## The programs of 0.5

`apidiff` finds two changes in the Go client, and both add a variadic parameter, to `PlanMetaRecovery` and `RecoverMeta`. So calls compile as before.
The fault suite of 0.5, with its own Go client and `pull`, found every promise kept in 222,200 operations while the upgrade rolled, and in 227,955 while it rolled to `9cd2aa87`. It did so too in 203,965 on a new cluster of this release, whose nodes were killed in turn.
A first run broke the promise of cleanup, because the script around it held two instants of its own on that cluster. The three runs above had the cluster to themselves.

## The rolling upgrade

Four storage nodes and two export nodes of 0.5 were restarted in a random order, with the manual's commands. After the fourth, another storage node was killed for 8 s. One node went back to 0.5 and forward again before `upgrade finish`.
A snapshot and three downloads lasted throughout: one by each release's `pull`, and one by `Range`. The features below ran meanwhile.

| Build | Transactions | Point reads | Copies and restores compared | Wrong | Slowest transaction during a restart |
|---|--:|--:|--:|--:|--:|
| `05bb1002` | 5,729 | 4,467 | 95 | 0 | 0.7 s |
| `9cd2aa87`, after the last fixes | 5,704 | 4,456 | 104 | 0 | 0.6 s |

`upgrade finish` and a continuous backup were refused until their time, and 0.5 then refused the folder, as the nodes did it. `rows delete` fails with a 404 when it meets a node of 0.5, and can be run again.

## Features beside faults and each other

One table took transfers. Another was replaced, purged, given changes, and had columns dropped and added again. Beside them ran Delta `sync`, `pull --changes` into `load --changes`, encrypted backups of one instant, an encrypted continuous one, and `restore --at --as` into the live cluster.
Each of those commands was killed at random too. A copy from within a purge or a load had to have each row as it was before or after, and any other had to be exact.

In five minutes on `05bb1002`, 14 nodes were killed, 8 paused, and all killed together three times. 11,272 transactions, 8,944 reads and 176 copies and restores were all right.
So were 16,133, 12,628 and 244 in seven minutes on `91b4a9d2`, with 21 kills, 7 pauses and six kills of all.

Rounds were 2 s apart, and outages and kills left many gaps, as the manual says they may. A table that is deleted within a round fails that round, and the next succeeds.

## What was found

Reading the last fixes to backups found [one fault](bugs/backup-check-costs-copy.md), and trying an odd name [another](bugs/table-named-delta-log.md). Neither lost a row.
The writer of golden clusters left out the files of runs, which lie one folder deeper. The nodes then reported the damage, and served nothing wrong.

## The tests that stay

- Golden files of version 6: a cluster, now with patches, undo records, runs and a continuous backup's instant; plain, encrypted and continuous backups; and a folder, a Delta table and a database of `sync`, each with a command that is owed. Releases 0.1 to 0.3 had no backups but copies.
- `backups.TestInABucket` crashes each node within a purge, a Delta `sync`, `load --changes` and `restore --as`, beside a continuous backup, and compares every copy with the replay.

Those commands did not join the fault suite or the mixed model test. The suite would need an object store and a model of tables that come and go under other names, and `whole` runs on virtual time, which no real store does.
The scripts above are not kept either, since they need seven old programs. Nothing here ran with TLS, zones, or more than 20 MB of rows.
