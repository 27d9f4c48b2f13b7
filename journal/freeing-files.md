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

The cost of instants that are hours apart still grows with the bytes, at about one byte read for each byte freed. A production node that ends ten of 40 such instants at once would compact for
minutes. Partners who confirm their progress spread that work over the night, and a schedule avoids it.

## A compaction that filled a disk

The first night with a 100 GB table failed before any export (`56fc634`). Four minutes after the load, one of 16 nodes had 24 GB of files for 17 GB of rows, and no free byte.
Its reclaimer was inside one call of `Compact`, whose output to the last level was waiting for room. No instant had ever been pinned, but a few replicas had been moved while the table was empty.

We inferred the cause from the code. Installing or erasing a replica deletes its whole span, which may be much of a new table. That deletion covered nothing, so it waited.
The gain of a deletion was the size of the files in its span, so the rows that were loaded there later made it look worthwhile. And the bound on a stretch applied only to joining deletions, never to one wide deletion.

Both are mended, and each has a test. A deletion's gain is now at most what its span held when it began to wait. A stretch is compacted in parts of about 128 MB, cut at the starts of files.
After a restart the first bound is not known, so an old wide deletion that is still in the files can cost one needless rewrite, but never more room than a part's.
