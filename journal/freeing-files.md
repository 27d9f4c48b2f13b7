# Freeing the files of deleted records

## Cleanup that a restart forgot

At `1dd3f3f` the store kept its list of deletions to compact only in memory. We held two instants on three nodes, ended one, and killed all nodes 1.5 s later.
A minute after the restart a node's history still took all of its 545 MB, while the status looked clean. Now the same steps take it from 609 MB to 313 MB within 6 s of the restart.

| Option | Against |
|---|---|
| Store the list as records | It is a second copy of what Pebble has, it must be cleaned up in turn, and it misses what earlier releases left. |
| Compact all history at start | It rewrites everything after every restart. |
| **Read the range deletions from the store's files at start** | It opens every file once, which Pebble does anyway for its statistics. |

Deletions that were not yet flushed need nothing, since the log replays them. Our first test stopped the node gracefully, and passed without the fix.
It now flushes the store and kills the node. A crash between erasing a replica and dropping its log also left that log for good, and the next start now drops it.

## A cost that grew with the history

A release compacted every file that it touched. Pebble can drop a file unread, but only if one deletion covers it whole, and that almost never happened, for two reasons.
Keys began with the range, so each file mixed released buckets with live ones. And each replica deletes only its own keys, with other nodes' ranges in between.
So even the last instant's files were all read, though our docs said that they were deleted whole.

`BenchmarkRelease` in `internal/storage/store` fills three buckets of 3.4 MB in each range, and releases one, and then the rest. These are single runs with 5.3 GB of history,
on an idle store and a busy 32-core AMD EPYC guest, so the bytes say more than the times.

| Keys begin with | Deletions joined | One of three: read, written, time | Freed, of 1,753 MB | The rest: read, time |
|---|---|---|--:|---|
| The range (`1dd3f3f`) | no | 5,706 MB, 4,147 MB, 24 s | 1,559 MB | 3,700 MB, 3.5 s |
| The range | yes | 5,589 MB, 3,910 MB, 18 s | 1,679 MB | 0 MB, 3.3 s |
| The bucket | no | 2,278 MB, 525 MB, 3.9 s | 1,753 MB | 3,583 MB, 5.0 s |
| **The bucket** | **yes** | 399 MB, 350 MB, 3.4 s | 1,753 MB | 391 MB, 4.4 s |

With 15.8 GB, two runs of the last row read 549 and 974 MB, and took 5 and 8 s. What is still read should be the files at a deletion's two ends on each level, which grow
to a fixed size, and level 0. The time goes on growing, at about a second for each gigabyte freed; [a later trace](#where-the-time-goes) found a third of that.

- **The bucket comes first only while a range has up to eight pins.** Each such bucket needs its own deletion, and [that was too many](history-buckets.md#wrong-guesses) with 160 pins.
  Eight is a guess that allows 36 buckets. A bucket already recorded its shelf, so the format is the same, and old buckets stay where they are.
- **The store joins deletions by writing one more,** over a stretch in which it has found no record. Commits go on during the search, and one that writes into the stretch cancels the deletion.

We read Pebble's source for two other ways, and built neither.

| Option | Against |
|---|---|
| `Excise` | It frees only the files that lie wholly inside its span, as a deletion does. The others become virtual tables that keep the whole file on disk, and no deletion is left from which to find them again. |
| End each file at a bucket's end, by a span policy | The policy applies to flushes too, so each flush would write a file for every bucket of every range. |

## Where the time goes

We traced Pebble's events during the release of 3.5 GB. Its pacing of deletions is off. Gathering and joining the deletions took 1.2 s, and dropping 3.2 GB of files from the store took 1 ms.
One goroutine then unlinked them in 1.1 s. A plain program on the same ext4, which is mounted with `discard`, needed these seconds for each GB:

| Files | One thread | Four | Sixteen |
|---|--:|--:|--:|
| 8 MB, in the page cache | 0.18 | 0.17 | |
| 8 MB, not cached | 0.13 | 0.14 | 0.11 |
| 128 MB, not cached | 0.085 | 0.075 | |

So what grows with the bytes is the kernel's work, and more threads gain too little to build. The earlier second for each GB came from an overloaded machine, with every file cached.
At these rates production's 184 GB on a node take 16 to 24 s, or 55 s at the 0.3 s that the store took for cached files. That is arithmetic; nothing above 15.8 GB has been freed in this benchmark.

## More than eight instants

With more than eight instants, a range filed every new bucket on its own shelf, and only compactions could free those. But most bytes are in the few buckets that the oldest instant sees,
since most rows have not been written since before it. `BenchmarkReleaseOfForty` ends 40 instants ten at a time, oldest first. These are single runs, of the first 30 together.

| On the common shelf | Deletions in a range | Instants close together: freed, read, longest step | Instants spread over the night |
|---|--:|---|---|
| Buckets made with up to eight pins | 36 | 291 MB, 944 MB, 10.2 s | 2,740 MB, 6,331 MB, 14.5 s |
| **Those, and the oldest instant's** (`3870ed1`) | 68 | 480 MB, 207 MB, 2.1 s | 2,718 MB, 2,983 MB, 7.8 s |
| All | 820 | 514 MB, 684 MB, 5.2 s | 2,743 MB, 3,581 MB, 7.2 s |

Putting every bucket there was worse than expected. We take the reason to be that most are much smaller than a file at this size, so no deletion covers one whole.

That left instants that are hours apart at about one byte read for each byte freed, or minutes on a production node.

## Shelves that begin with the newest instant

These were replaced by [files that hold one bucket](bugs/cleanup-out-of-order.md#files-that-hold-one-bucket).

When instants end oldest first, a bucket is released with its newest instant. A range's own shelf began with the range, so each file had a released half and a live half.
Now a range has a shelf for each newest instant, and its key begins with that instant (`b15ee81`). The released shelves of all ranges then lie together, and the store joins them into one deletion.
A range makes one deletion for each ended instant, where the common shelf would need up to 40. A bucket already recorded its shelf, so old buckets stay where they are.

The earlier benchmark had 20 ranges and files as large as its buckets, which could not tell a fixed cost from one that grows. It now scales the store's files down by 32, and has production's bytes in each range at that scale.
These are single runs, of the first 30 instants together. The first two rows ran beside the fault suite.

| History | Freed | Range first: read, longest step | Newest instant first |
|--:|--:|---|---|
| 0.46 GB | 343 MB | 478 MB, 16 s | 73 MB, 2.9 s |
| 1.8 GB | 1,372 MB | 1,756 MB, 6.8 s | 374 MB, 6.2 s |
| 5.5 GB, the shape of a production node | 4,113 MB | 3,902 MB, 16 s | 158 MB, 4.4 s |

What is still read varies from run to run, and does not follow the size. We take it to be level 0 and the files at which a flush cuts the joined deletion. At production's scale the last row would be 0.4 to 3.4 GB for each ten instants.
One run of that row, on four cores that also had four spinning processes and up to eight other tests, read 2.4 GB and took 83 s for the first twenty instants. Its second release came before the first was freed. We did not find out why it read so much.
Instants that end in a random order were not measured.

The price is more deletions when very many instants end at once. In `BenchmarkHistory` with 160 instants and wide rows, ending all but the oldest took a node 7.7 s of CPU in 10 s, against 4.3 s.
After those 10 s its files still had 188 MB, against 160 MB, and 0.2 MB after the last instant. A second run that waited 40 s found 160 MB and none. The slowest write during that release took 14 to 17 ms, against 13.

| Option | Against |
|---|---|
| Punch holes in files where blocks are released | Compactions and seeks still read those blocks, unless the span is excised first. File sizes would not fall either. |
| Ingest the joined deletion as one file, so that no flush cuts it | Commits would have to wait for the ingestion, since nothing may be written into the stretch meanwhile. Not tried. |

## Freeing one instant ended all the others

`TestTheDiskGuardActsInOrder` failed now and then. The guard ended one instant at 23.5 MB free, and 1.5 s later found 8.5 MB and ended the rest. We sampled the disk every millisecond beside Pebble's events.
Free space fell in every run, to between 6 and 12 MB, for about 0.2 s in the run that we read. The test failed only when a heartbeat fell in that moment.

A release [lets Pebble begin 16 compactions](compaction-order.md), of which most stand still. Each keeps every file that the store had when it began. So nothing was unlinked, not even the 11 MB of the ended instant
that had been dropped, until the last of them had written its copy. A production node's reserve is as small in units of a memtable if its disk is under 200 GB.

| Change (`e6f8a27`) | Effect |
|---|---|
| One compaction begins for each eight memtables' worth of free disk | The least free space was 15 to 28 MB in 24 runs. The guard ends all instants under 13.4. |
| The guard counts compactions' copies, replaced files and deletions in progress as free, down to an eighth of the reserve | It covers the one large compaction that remains, and a release that outlasts the guard's 5 s. Unit tests show it; those runs did not need it. |

`TestHistoryCannotFillTheDisk` had writes refused on crowded cores, before that change and after it. History was not the cause. Replaced rows piled up from 105 to 200 MB, because a compaction that yields its core every 200 µs
gets little of a busy one. And the load had left 91 MB in level 0, so single compactions wrote 35 MB. We ran these side by side, twice each, beside six spinning processes on four cores.

| Build | Passed | Least free, MB |
|---|---|---|
| As before both changes, but for the guard's count | 0 of 2 | 1.8 to 3.4 |
| No yielding | 1 of 2 | 1.4 to 18 |
| **That, and level 0 due at 64 files** (`41b278d`, only on a short or small disk) | 4 of 4 | 14 to 28 |
| Those, and flushes that wait for compactions when the disk is nearly out | 4 of 4 | 9 to 36 |

The last gained nothing. In an earlier round, level 0's limit without the first change passed 1 of 2, with or without stopping writes at 16 files deep.
Our first fix had also limited Pebble's own compactions to one, and the test failed 6 of 6 times beside the fault suite, so we took that back. Writes that outrun compactions for long enough can still fill a small disk.

## A compaction that filled a disk

The first night with a 100 GB table failed before any export (`56fc634`). Four minutes after the load, one of 16 nodes had 24 GB of files for 17 GB of rows, and no free byte.
Its reclaimer was inside one call of `Compact`, whose output to the last level was waiting for room. No instant had ever been pinned, but a few replicas had been moved while the table was empty.

We inferred the cause from the code. Installing or erasing a replica deletes its whole span, which may be much of a new table. That deletion covered nothing, so it waited.
The gain of a deletion was the size of the files in its span, so the rows that were loaded there later made it look worthwhile. And the bound on a stretch applied only to joining deletions, never to one wide deletion.

Both are mended, and each has a test. A deletion's gain is now at most what its span held when it began to wait. A stretch is compacted in parts of about 128 MB, cut at the starts of files.
After a restart the first bound is not known, so an old wide deletion that is still in the files can cost one needless rewrite, but never more room than a part's.

## The rules at cluster version 6

If a range splits and one half then leaves a node, that half's earlier runs stay there until the other half's are released.

Rows that are appended after an instant cost its scans nothing. Rows that are inserted evenly among its own have to be read, so they make those scans longer.

A release is an entry in each range's log, so a node that was down applies it when it returns. The store then gives the disk back in two steps, as it does for a deleted table or a removed replica.
It begins within 2 s if 32 MB are released, and otherwise within 30 s, and goes on after a restart.

1. It unlinks the files that are wholly released, without reading them. Under traffic it spreads the unlinking of runs over up to 10 s. Versions that are seen by the same instants have files of their own, so this frees nearly all of a large release, in whatever order instants end.
2. It compacts a stretch of what is left in the database once a quarter of that is released. So released versions can keep up to a quarter of the history there, until the last instant ends.

Deleted rows give their disk back in the same way, wherever a replica deletes a quarter of the rows in a stretch within about 5 s. Any others wait for ordinary compactions.
