# Storing a write as the cells that it changed

## The problem

A ledger changes a few cells of a wide row, and the store took the whole row each time. An `add` of 50 bytes to a row of 1,667 made a replica write 10 to 23 KB, since compactions copy each version through every level.
On a table larger than memory, reads queue behind that work. With no history at all, read p99 still rose 2.2 times over a long night, because the compactions of rows fell behind by themselves.

## The options

These are single runs of an earlier model: Pebble with our options, 1.2 million rows, 95% `add` and 5% `put`. The least possible is 0.05 KB for an `add`.

| Option | KB written for a write | CPU µs | Against |
|---|--:|--:|---|
| Whole rows | 22.9 | 272 | |
| Pebble's blob files | 11.0 | 205 | Files grow by a quarter. |
| zstd | 12.4 | 423 | The CPU. |
| A dictionary for each row | 8.9 | 127 | Packing a row takes 40 to 96 µs. |
| Blocks of 4 KiB | 23.2 | 253 | It helps only reads. |
| Heads and bodies under separate keys | 1.3 | 35 | Reads take twice the CPU, and something must choose the head's columns. |
| **Patches, as merge operands** | 1.0 | 59 | A read needs 1.05 blocks, not 0.95. A row lies in several blocks. |

## The design

**A write that changes little of a row gives the database a patch, and everything above the database still sees whole rows.** The buffer, the row cache, hints, Raft snapshots and the log are as they were.
So no command's effect depends on it, each node chooses for itself, and splits and replay need nothing new. It begins at cluster version 6, since 0.5 would append a patch to its row.

- **The old row is compared with the new,** by `schema.Table.ChangedCells`, so a `put` of a few new values gains as an `add` does.
- **A patch is a splice,** a list of bytes to keep, drop and insert, because a merge has no schema. Two splices compose into one, which forgets whatever was written over. So a file has one patch for a row however often that was written, and a compaction erases dropped values as before.
- **It names its base's version, and has a checksum of the record that it makes.** The version alone would not do, since an erasure changes a row and keeps its version. The checksum also covers a mistake in the comparison or in composing.
- **It has the record's whole head, and counts the base's row from the end.** So it need not know about the links of [undo records](undo-records.md).
- **It must save half of the record and 64 bytes more.** Rows of under about 190 bytes are therefore always whole. That is a guess, which we did not tune.
- **A row takes at most 16 patches between two flushes,** and is then written whole. A read meets no more than that for each flush that its memtables have seen, and one for each file, or more while a frozen view keeps versions apart.
  Writing every 32nd version whole would need no count, but would cost about 0.4 KB for each write, and bound nothing on its own. The count is a map by a 32-bit hash, which each flush empties.
- **A damaged store writes whole rows,** since that is how a row gets past a bad block.

### A merge must not fail

We first meant the merge to return an error for a wrong base. Pebble's source shows why it cannot. Pebble drops a file that a range deletion covers, and may then compact the patches that lie between the two before the deletion reaches them. Dropping a bad block does the same.
Those patches are dead, but a merge is not told whether it serves a compaction or a read. A scan in reverse also merges old values before it sees the whole row that has replaced them. An error would have marked sound nodes as damaged.

So a merge gives a *broken* row, with the last version that it could make, and each of the five places that take a row from Pebble checks for that. A broken row counts as one in a bad block: the node restarts as damaged, and mends it from its peers, or a recovery leaves it out.
No scrub sees one, since its blocks are sound. A damaged node that finds no bad file therefore scans its rows before it calls itself sound.

## Bad blocks

The readers that go through each file by themselves now gather all of a row's values, and merge them in the same way. A row that does not fit is in doubt, and its earlier version counts as shadowed. The model found two further cases.

- Rewriting a bad file gave up the keys *after* the last one that it could read. That key's base may be in the bad block, so it is checked too.
- A lookup walks from a patch to its base, and may enter a bad block that has neither. It now falls back on reading the files one by one.

Before patches existed, the same model found [two](bugs/rewrite-revives-deleted-rows.md) [bugs](bugs/page-skips-readable-rows.md) of release 0.5.

**A wrong guess.** We reasoned that one replica losing a row's base while another lost its patch would be too rare to matter. Both of the stories `whole.TestARowIsMendedFromBeneathABadBlockThatNeverHadIt` and `whole.TestARowIsMendedFromBeneathABadBlockThatHadDeletions` passed at first.
They showed it only when we forced every write to be a patch. With ordinary patches they then failed in 7 lives of 80, and with none in 0 of 60. A block of patches has hundreds of rows, so it overlaps another replica's bad block far more often than a block of five whole rows does.

A damaged replica now offers the patches that it cannot apply, and a mending tries each on every version that the others have. It takes a result only if the patch's checksum and the segment's sums both prove it. The stories then passed in 120 lives of 120.
It ignores the base's version there, since replicas flush at different times.

At first it applied the patch by bytes, and so failed if a replaced cell had another length in the other replica's version. It now walks that version by the table's cells, and skips as many as the patch inserts.
`whole.TestARowIsMendedFromAnOlderBaseWhoseCellsHaveOtherLengths` stalled before that. Its first two forms passed without the fix, since one replica or the other still had a patch from the right base.
Its third form stalled in 4 runs of 36, and we first suspected the leader's early answer. The blocks showed another cause. The last flush made a fourth layer of files on one replica, and the compaction of those raced with the node's stop. If it won, the patch had joined its base, so the test spoiled every copy of the row's last version, and the nodes rightly refused to serve it. The test now sets off that compaction earlier, and checks the blocks before it spoils any.

**What is left.** That joining fails if the segment has no sums to prove it, or if a cell that the patch keeps has changed since the other replica's version, in which case no disk has its value. A recovery does not try it, and leaves such a row out and names it.
So with bad blocks on *every* replica, somewhat more rows can need an operator than before. A row's base also stays in use for longer, where a whole write would have replaced a block that had silently gone bad.

## What it gains alone

History was still whole rows in the database on both sides. These are three alternating pairs on a 32-core AMD EPYC guest: `scripts/pin-night ./tidemark --seed 4417 --warmup 35 --baseline 15 --hold 25 --after 5`. Every answer was right. Work is for one row write on one replica.

| | Whole rows | Patches |
|---|---|---|
| Store KB, without a pin | 12.2, 11.9, 10.5 | 0.32, 0.32, 0.31 |
| Store KB, under the pin | 10.4, 11.9, 11.5 | 4.8, 4.7, 5.0 |
| CPU µs, without a pin | 501, 489, 522 | 351, 372, 383 |
| CPU µs, under the pin | 509, 527, 545 | 418, 434, 462 |
| Read p99 ms, without a pin | 4.1, 4.1, 7.3 | 2.4, 2.7, 3.2 |
| Read p99 ms, under the pin | 5.5, 5.3, 6.8 | 3.0, 5.2, 5.5 |
| Write p99 ms, without a pin | 21, 17, 34 | 11, 11, 12 |
| Read p99 ms, in the first 5 s of the load | 7, 29, 37 | 70, 58, 74 |

Read p99 without a pin is 0.65 of what it was, by the medians, which misses the target of 0.45. A read still takes a block from the disk, and we did not profile the rest. We have no cause for the slower first 5 s.
**Patches alone make the ratio under a pin worse,** at 1.3 to 2.0 against 0.9 to 1.4, since history becomes nearly all that the store writes. They need [undo records](undo-records.md) and [runs](history-runs.md) beside them.

Those nights are too short for compactions to become steady, so 0.32 KB flatters. `go test ./internal/storage/store -run - -bench Patches -benchtime 1x` writes each row twice before it measures, with a cache of 64 MiB, which is a tenth of the wide table and a third of the narrow one.
These are single runs with the files in memory, on four busy cores of an Intel Xeon guest. Equal work differed in CPU by up to a half, so trust the bytes. Each pair is without and with patches.

| Rows | KB for a write | CPU µs for a write | For a cold read | For a scanned row | Files, MB |
|---|--:|--:|--:|--:|--:|
| 1,600 bytes, 5% replaced whole | 11.5, **1.5** | 102, 71 | 46, 28 | 2.5, 1.6 | 1,125, 799 |
| 1,600 bytes, all replaced whole | 12.4, 12.6 | 123, 121 | 46, 38 | 2.7, 1.8 | 1,078, 1,076 |
| 200 bytes, 5% replaced whole | 2.4, **0.8** | 39, 29 | 20, 18 | 0.46, 0.27 | 544, 270 |

Whole new rows gain nothing, and lose nothing that we could measure. We ran no night with only those, or with narrow rows. Nor did we time a restart: a memtable now holds over ten times as many writes to wide rows, so a node may have that much more of its log to replay.

## The tests

- `store.TestEveryReaderOfRowsAgreesWithAModel` and `store.TestEveryReaderOfRowsAgreesWithAModelAfterAPowerCutAtEachWrite` check thirteen ways to read rows. `store.TestNoReaderTakesAWrongRowFromAmongBadBlocks` and `store.TestEveryRowIsRightOnceItsBadBlocksAreDropped` add damage.
- `store.TestAPatchOnAnyOtherBaseFailsEveryReader`, `store.FuzzMerge` and `splice.FuzzCompose` cover the encoding.
- `whole.TestARowWhosePatchDoesNotFitIsMendedFromAPeer`, `whole.TestARowIsMendedFromOneReplicasBaseAndAnothersPatch` and `whole.TestARecoveryServesNoRowThatLacksSomeOfItsChanges` run whole nodes.
- `e2e.TestWideRowsOutlastARollingUpgradeThatIsFirstTakenBack` goes from 0.5, back to it, and forward again, under load and with instants held.

The fault suite's rows are mostly too narrow for patches. So we once built the whole nodes' stories with every write forced to be one, and ran the mixed model, the random lives, the storms of changing columns, the erasures and the bad blocks. Only the story above failed.

## The rules at cluster version 6

A row is written whole if it has under about 190 bytes, if about half of it has changed, or after 16 patches between two flushes.

A patch names the version that it changes, and has a checksum of the result. A row whose patch does not fit is never served, and is treated as one in [a bad block](../docs/failures.md).
A row can be read only if its whole version and all of its later patches can.
