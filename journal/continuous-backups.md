# Backups in buckets, encrypted, and in rounds of changes

## The problem

A model-run trial as a ledger's operator deleted 222,994 entries by mistake. With an earlier snapshot in hand, undoing that took two pulls, a join and a load, and 132 acknowledged entries were still lost.
Without one there was only the last full backup, which was local and in the clear, and whose age no metric gave. The loss of the cluster cost everything since then.

The same trial showed a way: a script that repeated a snapshot and `pull --since` on three live tables of 2.5 million rows took 0.6 to 1.5 s a round, and the rebuilt tables were identical. Three things kept that from being a product.

- Each round left records in the meta group for good: the snapshot's end, its name's history, two requests' outcomes, and each table's ended export. Each export also left a delivery for 35 days.
- The last round's snapshot was always live, so no table could ever be deleted.
- Keys were read after the instant, and not at it.

## Rounds, or the observers' entries

| Option | Outcome |
|---|---|
| Ship the entries that observers apply | It restores to any transaction, and needs no pin. But entries are in the store's own formats, loads and changes of columns bypass them, and an instant across 20,000 logs needs a resolved timestamp that nothing computes today. It was not built. |
| **A snapshot and its net changes in each round** | Chosen. It is a client of the public interface, and every round is checked against the write path's totals. It misses a row that is made and deleted within one interval. |

## What the cluster does

**One number for each backup takes the place of all records.** The catalog has a backup's present round. Only that round may take a snapshot, and moving on to a round ends the snapshots of all others but the last one stored.
So a late duplicate of either call is refused, and a name need not be remembered. The client compares timestamps as well, so a cluster that has gone back in time costs a whole copy and no wrong answer.

**A deletion takes its table out of the rounds' snapshots.** A round that has lost a table must not pass for an instant without it, since that is the very instant that an operator wants after a mistaken deletion. It fails, and the next begins.
While a pin is being armed the deletion waits up to 2 s, and then gets a 503 that clients repeat. Abandoning the pin would have passed other requests' pins too.

**The cut of a round's pin keeps the keys.** Reading them before and after, and trying again if they differ, would starve under a run of key changes. Holding key changes back would delay a revocation.

## The layout

| File | Holds |
|---|---|
| `backup.json` | The backup's id, its cluster and its recipients. It has the name of a single backup's manifest, so the two kinds exclude each other, and an earlier release says that it needs a later one. |
| `journal/N.json` | An entry: an instant, and for each table its totals, the entry of its last copy, and its files. It has the SHA-256 of the entry before. |
| `data/N/` | The files of that instant. No name is written twice. |
| `latest.json` | A number that the journal has reached. Without it, the loss of the last entries would look like a backup that had stopped. |

**Whoever creates the next entry is the writer.** A run begins by adding an entry that only repeats the last, so an earlier run fails at its next write. A lock with a lease would have made a restart wait, and so lose more than the interval.
A write whose fate is unknown is repeated with the same bytes until that is known.

**An entry says what may be pruned before anything is.** It has the first entry that can be restored, and the first that this one needs. A table's copy only ever moves forward, so no later entry needs less recent files.
The horizon goes by the earlier of the last instant and the machine's clock, so neither a leap of one clock nor a stopped backup deletes anything.

**Fresh copies are made by the table, beside the rounds.** A new generation for all tables would be simpler, but at 5 TB it would stop the rounds for hours, and would copy still tables whenever a busy one needed it.
A copy is of an entry's instant, which its export holds. A later entry adopts it, unless the table has been replaced meanwhile.

**The writer has only public keys,** so all that it reads again is in the clear: names, definitions, sizes and the hashes of encrypted files. A part's first key is a row's data, and is encrypted by itself. So are the keys in an unfinished backup's plan, and [the tables' checksums](bugs/backup-checksums-in-clear.md).

**In a bucket, or with encryption, every file gets a name of its own.** Two runs write different bytes for the same rows, and a bucket has no locks, so one's receipt could otherwise have stood beside the other's file. The manifest is created on the condition that there is none, and unlisted parts go only after that.

### The model

`backup.TestNoOrderOfWritersPrunersAndKillsBreaksAChain` runs two writers, each with its pruner and its copier, in every order of their writes, with one replacement of the table. It makes its entries with the product's own rules.
With six entries it has 39,077 states, and every kept instant can be restored in each. It catches five planted flaws: pruning by a proposal, clearing up before taking over, an unconditional write, adopting a copy across a replacement, and forgetting that an entry needs an earlier one's keys.
The rules were worked out on paper, and the model was written just after the code, so it confirmed the design and did not shape it.

## Restoring

| Option | Outcome |
|---|---|
| Load the copy, and apply each round as transactions | A hidden table takes no transactions, so the tables would pass through wrong states in public. It also pays for each version of a hot row. |
| One merge of all files, from the first key to the last | One thread, with a connection open for each round. |
| **Index the changes in a temporary file, and merge by span** | Chosen. The cluster loads each row once, and spans are sent, resumed and shared as a single backup's parts are. |

The temporary file has no name, and is encrypted with a key that only the process has. A span with more changes than a part should have is cut, which matters for a table that is appended to.
When one run has written all of a table, its rows, length and checksum must be those that the cluster counted at the instant.

A file used to be hashed before its first row was sent. From a bucket that would fetch it twice, so it is now hashed as it is sent, and the part is stored only if that matches.

## Where it met other features

- **Admission refused changes as it refuses slices** while live traffic crowds the storage nodes, and whole copies while partners fill the export nodes. That would have stopped a backup just when it had most to lose. It was found by reading. The present round is now refused only for lack of disk, and still goes at the governor's pace. Fresh copies wait like partners' exports.
- **Rounds kept [empty ranges from being retired](bugs/rounds-keep-ranges-from-retiring.md).**
- **Each range ended a pin with a range deletion,** for its one record of pieces. After each of those, Pebble's next read sorts all that its memtable has again, which took 22% of a storage node's CPU with 5,000 replicas. That record is now deleted by its key. With three storage nodes and an export node on four cores, and no writes, five rounds took 4.1 to 4.9 s in place of 5.3 to 6.4 s. The storage nodes' CPU fell by a tenth. A range that has history still needs a range deletion for that.

## Measurements

`scripts/backup-cost ./tidemark --key KEY` runs the bench's live load, 10,000 row writes and 10,000 reads a second on 5 million rows, first beside an encrypted backup into a folder and then alone. One machine of 32 cores had five storage nodes on 16 cores and two export nodes on eight.
The loss is the longest time from one instant until the next could be restored. Each row is one run, and the phases of 25 to 60 s are shorter than the bench's method asks.

| Interval | Rounds, s | Rows and MB in one | Loss, s | Read p99, ms, beside and alone | Storage nodes' cores | Export nodes' cores |
|---|--:|--:|--:|--:|--:|--:|
| 10 s | 0.6 to 0.7 | 52,000, 4.3 | 10.7 | 1.85, 1.78: 1.04 | 9.47, 9.37 | 0.37, 0.19 |
| 10 s, with CPU taken by the host | 0.6 to 0.9 | 52,000, 4.3 | 10.9 | 4.45, 2.96: **1.50** | 11.04, 10.79 | 0.49, 0.24 |
| 60 s | 1.1 | 244,000, 19.8 | 61.1 | 1.85, 1.78: 1.04 | 9.62, 9.51 | 0.32, 0.20 |
| 20 s, 20,000 ranges, with CPU taken by the host | 10.2, 12.1 | 130,000, 10.6 | **47.7**, just after the first copy | 33.3, 26.6: **1.25** | 17.09, 17.64 | 6.17, 5.80 |

The targets were a loss of 15 s at an interval of 10 s, and of 90 s by default, and under a tenth more read p99 and CPU. The two quiet runs meet them, with 2 to 3% more CPU in all nodes together.
In the two others the machine's CPUs waited 56 s for the host's, where the quiet runs had 1 s. So it is not known how much of their rise is the backup's.

The run with 20,000 ranges had eight storage nodes on 21 cores, each with eight times production's replicas, and they were nearly full without a backup. Its first copy took 37 s, and ran 12 s into the measured phase.
By arithmetic its rounds give a loss of 72 s at the default interval. An interval of 10 s would **miss** 15 s there, since every range is armed, sealed, asked and released in each round: about 3 ms of CPU in all for each, even with no writes.
Skipping the ranges without writes would not help production, where all have some.

On four shared cores, with three storage nodes and an interval of 3 s, read p99 rose 1.44 and 1.63 times. And when the export node shared those cores with a load that nearly filled them, the governor kept a first copy of a million rows in 5,000 ranges from ending within 45 s.

Restores were timed on those four cores, three times each, in turn with a `load` of the same rows from NDJSON. The backups were encrypted, and in a folder. The same on 32 cores did not end within the time that it was given, and printed nothing.

| Rows | `load`, s | `restore`, s | `restore` with rounds of changes all over the table, s |
|---|--:|--:|--:|
| 500,000 | 0.9 to 1.1 | 1.0 to 1.2 | 1.3 to 1.4 |
| 2,000,000 | 3.1 to 3.7 | 3.1 to 3.6 | 4.4 to 4.6 |

The merge parses every row's key, and sums every row, which is the likely cause of its third more.

## What is left

- A round that is killed begins again, and has one process. At 5 TB that makes the first copy, or that of an altered table, hours long, and no instant is covered meanwhile.
- The writer does not read its old files again, so only `verify` finds one that is lost. `backups delete` then makes it begin a new chain.
- Each entry lists every table. A thousand tables would make about 300 KB a round, and that was not run.
- A table with a column `_op` has no changes, and is copied in every round.
