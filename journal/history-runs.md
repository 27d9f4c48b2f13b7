# History in append-only runs

## Problem

When whole rows are replaced, a pin nearly doubled what the store wrote. In a model of one replica at production's depth, a row write of 1.6 KB cost 22.9 KB, and a pin added 19.8:

| Share | Cause |
|--:|---|
| 68% | History was compacted through every level, although it never changes. |
| 25% | It shared the memtables, so the rows were compacted more often. |
| 7% | It was written once. That is the roofline. |

The [leeway](bugs/larger-than-memory.md#fix) only put that work off, and moved the cost to reads: in a pin of 30 s, the files that a read might search rose from 8.8 to 16.4.
Storing only the changed cells cures a ledger's `add`, but does nothing for a whole new row. The target was that a pin adds 8%.

## Options

Only the chosen design was built in the product. The figures of the others come from the model, or are reasoned.

| Option | A pin adds | Why it lost |
|---|--:|---|
| No history on voters | 0 | Losing a range's observers would end every export, and a new observer could not be seeded with an existing instant. |
| Pebble's blob files | 71% in the model, with the rows in blobs too | The values still pass through the memtables, so at best the 68% goes. |
| Keys that begin with a run's number, through the memtables | Over 27%, reasoned | The same. |
| Runs as tables that are ingested under keys (bucket, run, row) | 7%, reasoned | A section's release needs a deletion in every run, and a six-hour instant has up to 5,000 runs. An ingestion also cannot be made to precede a flush from within it, since it needs the lock that a stalled commit holds. |
| A second Pebble database that is never compacted | 7%, reasoned | Views, Raft snapshots and releases would have to be atomic across two databases. Level 0's bookkeeping is quadratic in its depth. |
| Runs with their own keys and indexes, one for each flush | 5% in the model, which only wrote them | Each run spans every range. So a release by section frees no file, and the runs must be rewritten, three bytes for each that is freed. It also needs its own deletions, and its own rule for runs that a crash has left ahead of the rows. |
| **Values in runs, and keys in Pebble** | **9%**, measured | |

## Decision

A commit appends the long values of history to a file, and gives Pebble each key with a pointer of about 12 bytes. That is WiscKey's separation, but done before the memtable, and for history alone.

**Pebble alone says what exists.** A view, an import, a release and a crash are as atomic as they were, since the keys are in the same batch as the rows and the replica's state. Nothing above the store changed.
After a crash, a file may have values to which nothing points. Replay writes them again, to a new file. Two rules are left:

1. A value is synced before the flush that has its pointer. The flush's first file waits for that, also on a full disk. A commit never waits for the disk, and reads find the values in memory until then.
2. A file is unlinked only once the deletion of its last pointer is durable, and every view that could see it has closed.

**A file has one bucket's values from one replica.** A section is a range, and both halves of a later split are released together. So every release frees whole files, and no file is ever rewritten or merged.
The store does not trust that reasoning with data. A deletion only makes the files that it overlaps suspects, and a file goes once a scan of its keys finds no pointer to it.
The one case that it misses is a half that moves to another node. Its values stay, as garbage, until the other half is released.

**A scan needs no merge of runs,** since Pebble has the order. A piece's old rows are spread over its own range's files, which have at most as much as the range.
The first piece reads them 64 KiB at a time, and the range's other pieces find them in the page cache. With one run for the whole node, each piece would have read a block of every run.

**A pointer has the checksum of the key and the value.** So a wrong offset, a reused number or a torn file gives damage, and never another row.
The scrubber checks a file through its live pointers. A bad value is a hole of one key, which peers mend as they do any other, and which a lone node outgrows when the instant ends.

These stay in Pebble: values under 64 bytes, which most [undo records](undo-records.md) are, a commit's share of a bucket if that is under 8 KiB, and all history on a damaged store, before cluster version 6, or while the disk is two memtables behind.
The second bounds the syncs: 40 instants make up to 820 buckets for each of 940 replicas. History that arrives in a Raft snapshot also stays in the tables that bring it.

The leeway and the store's own scheduler of compactions are gone. The sweeper, the limit on history and the files that hold one bucket remain, since the keys still need them.

## Figures

`BenchmarkPinCost` in `internal/storage/store` is the real store with its smallest memtables, so that 640 MB of rows have about production's depth. It replaces rows at random, a quarter of them before a pin and a quarter under it.
Version 5 has no runs, and is otherwise the same build. These are single runs on a very busy machine. The bytes hardly vary, but the times are rough.

| Rows | History | KB for a write | Under a pin | Added | Reading an old row, cached |
|---|---|--:|--:|--:|--:|
| 1,600 bytes | In Pebble | 18.6 | 35.0 | 88% | 2.4 µs |
| | **In runs** | 18.6 | 20.4 | **9.4%** | 2.8 µs |
| 128 bytes | In Pebble | 0.99 | 1.85 | 87% | 2.5 µs |
| | **In runs** | 0.99 | 1.27 | **29%** | 1.3 µs |

    TMPDIR=/dev/shm go test ./internal/storage/store -run '^$' -bench PinCost -benchtime 1x

**The target of 8% is missed by a little.** Writing the old rows once is 7.6% here, and the rest is their keys, which take room in the memtables and are still compacted. For narrow rows the keys are most of what is left.

### A short night showed no gain

Three alternating pairs compared the build with runs against its parent, which had the leeway. Both had undo records, and neither had patches. They ran on a 32-core AMD EPYC guest.

    scripts/pin-night ./tidemark --rows 400000 --warmup 15 --baseline 18 --hold 27 --after 3 --seed 7311 --download -- --mix update=100

| | With the leeway | With runs |
|---|---|---|
| Store KB for a write before the pin | 5.5, 6.3, 6.0 | 5.9, 5.9, 5.9 |
| Under the pin | 8.7, 11.3, 10.7 | 11.7, 11.9, 11.6 |
| In the 3 s after the hold | 13.9, 10.3, 11.9 | 12.2, 11.2, 12.3 |
| CPU µs for a write under the pin | 489, 483, 480 | 476, 471, 492 |
| Read p99 under the pin, ms | 24.4, 5.0, 4.7 | 4.2, 4.3, 5.2 |
| That against its baseline | 2.51, 1.34, 1.74 | 1.08, 1.51, 2.01 |
| The old instant's download, after the hold, s | 4.5, 3.4, 2.7 | 2.9, 2.9, 2.9 |

Every answer was right. The host took a tenth of the CPU from the first run with the leeway.

**The build with runs wrote a tenth more under the pin, and its reads were no better.** Two things may explain that, and neither was checked. The leeway puts compactions off beyond so short a pin.
And the baseline came only 15 s after the load, when the rows' own compactions were probably not yet steady, so their growth counts as the pin's. There was no control night without a pin.
So the gain is shown only for the store by itself, against a build without the leeway. Nights with a long warm-up, a pin of two minutes and a control are still needed.

### Costs

A value is compressed by itself, where a block of Pebble's had several. In `BenchmarkHistoryOnDisk`, a narrow row took 143 to 158 bytes in history against 129 in the table, and a wide one 1,550 to 1,700 against 1,580.
Runs wait in memory for their sync: usually up to half a memtable, and at most two. Each flush syncs one file for every replica and bucket that has grown, which has not been measured with a thousand replicas.

## How it is checked

`store.TestHistoryAgreesWithAModelThroughCrashesAtEveryWrite` has replicas keep, release, split and receive history, across the upgrade, with open views and a disk that fills.
It cuts the power before each change of the disk, about 500 times for each seed, and each store that is left must equal the model at some commit.
It fails if the sync before a flush is left out, or that of the folder, or the wait for a deletion to be durable, or that for views, or the check of the version.

The simulated clusters' rows are mostly too narrow for runs. So their stories were also run once with both thresholds removed, which put all history there.
That found the one bug so far: **the scrubber took a growing file for a short one.** It noted the file's length when it opened it, and then came to a value that had been synced since. It now checks only what was synced before it began.

One run of the fault suite with wide rows, on four cores of a very busy machine, was stopped after six kinds of fault. It found no wrong answer, but twice something still waited after 90 s without the export nodes.
That resembles the known issue starved-suite, and the parent was not run for comparison. Its writes change few cells, so it made hardly any runs, and is weak evidence for them.

## Wrong guesses

- **That the runs must be a sorted store of their own.** Keys are a few hundredths of wide history's bytes, and nearly all of its difficulty.
- **That narrow rows are not worth a pointer.** The first threshold was 256 bytes, which left a pin on rows of 128 bytes at 87%, and without the leeway. At 64 it is 29%, for up to a quarter more disk.
- **That the test of a pin's cost showed a third more compaction with runs.** It read 69 MiB without history and 93 with it. A control without any history read 93, 93, 69 and 93, since the table is rewritten three or four times in each part. Each part now ends with a compaction, and both read 93.

## The rules at cluster version 6

A record of history of 64 bytes or more is written once, to an append-only file of *runs*, and never compacted. The database has only its key and a pointer with a checksum.
Each file has one replica's part of one bucket, so a release frees whole files. The database itself keeps shorter records, those of a bucket that takes under 8 KiB at a save, those that came in a Raft snapshot, and all from before cluster version 6.
