# One ration for the disk

## Problem

On machines whose disks were held to 30 MiB/s, [reads were protected and writes were not](slow-links-and-disks.md#the-disk): write p99 was over twice its baseline
in half of all windows, and up to 2.1 s. Such a disk is quick until it has taken its allowance for a tenth of a second, and then it stops.

Our mock disk had been steadily slow, and never showed this. Once it was given an allowance of 3 MiB for each tenth of a second, it did: 1.8 and 1.9 s in two nights.
Its log of requests then gave two causes.

| Cause | How we knew |
|---|---|
| Files that we expected to be gone before the kernel wrote them: borrowed pieces, patches, and a checkpoint's tail | Dirty pages fell from 51 MB to 2 at the stall, in requests of 1 MiB. **We had blamed compactions for all of it.** |
| Compactions that stopped resting, because giving back history had taken 10 s | The disk wrote its whole allowance for 6 s. |

Beneath both, each writer had its own pace, and nothing bounded their sum. Work either rested or rushed.

## Method

Four processes on one machine, each with ext4 on such a mock, 1.25 GiB of memory, a million wide rows, 800 row writes and 2,000 reads a second, and 40 partners.
The host drifted too much for ratios alone: with no partners, read p99 went from 5.5 ms to 1.5 within one run. So we also replayed the mock's log,
to find how much of the time the disks stood still for writes. Each cell is one night. The first three rows had 2 cores for each node, but for the second night of the first; the rest had 4.

| Design | Stood still | Write p99 in ms: without exports, night, worst 5 s |
|---|--:|---|
| Before (`d8450be`), twice | 2.9%; 3.9% | 26, 1,067, 1,791; 13, 1,122, 1,882 |
| One limit for all writers, lowered after three slow writes in a row | 0.90% | 19, 50, 87 |
| Lowered at the first (`ffee74e`), twice | 0.13%; 0.35% | 23, 30, 75; 24, 42, 78 |
| Writers wait for their reads too (`04cda8b`), twice | 0.07%; 0.22% | 31, 73, 195; 12, 52, 91 |
| Longer holds, twice | 0.25%; 0.12% | 13, 44, 731; 14, 27, 84 |
| The collector works sooner, and the first hold is short again | 0.12% | 14, 38, 133 |
| And a second flush does not lift the limit (`5812559`) | 0.10% | 16, 19, 29 |
| And habits are told from allowances (`23f937b`), twice | 0.24%; 0.06% | 14, 42, 92; 13, 17, 35 |

We do not know why the first of the last two was worse. The host was stealing time, which may have passed for a habit and lifted the hold. The second was traced, and saw no habit.

## Choice

The limit is found as the link's is, and shares its code. Work in a hurry keeps to it, since 0.7 of the disk is nearly as quick as all of it.
Everything that is written beside live traffic reaches the disk through it within seconds, so the kernel has nothing to gather.

| Not chosen | Why |
|---|---|
| A flag for the disk's speed | The governor is to need no tuning, and a cloud disk's allowance changes. |
| Pacing by compaction debt alone | It is smooth, but knows nothing of the disk, or of the cache's writes. |
| Writing each patch through | Forty instants make tens of thousands of small appends, and each would wait for the disk. |

## What failed

| | Cause | Change |
|---|---|---|
| The limit stood at 55 MB/s on a disk of 31 | Writers come in bursts, so three slow writes in a row were rare, while single ones were common. | One lowers it. That is cheap if it was chance, and writing as fast without harm cancels it. |
| Nineteen tries in 106 s on four nodes | Each try is a stop of 15 to 35 ms, which alone doubles a write p99 of 12 ms. | Holds of a minute, and then ten. |
| Bursts of 600 KiB came back | A slower flush was overtaken by a checkpoint's, and three memtables looked like a backlog. | Three count only if they fill fast. |
| A node was killed for memory, after the stall of 731 ms | Pieces now wait longer for the disk. 460 MB were alive, and the collector let that double. The node had less than the manual asks for. | The collector works harder from three fifths of the machine. |
| In a model of a disk that lets credit gather, it stood still for 61% of the time | Found by reading. A stop of a tenth of a second leaves no writes in the slice over which we took the rate. | The rate between two such stops is the allowance (`135d36f`). Tested only in that model. |
| In a model of a fast disk that pauses for 20 ms every second or two, writers got 20 MB/s | An independent check found it. Each pause lowered the limit, until all came at the least speed and confirmed one another. | Pauses that go on while the limit is lowered are the disk's habit. They end the hold and raise the bar: 570 MB/s. |

## What it costs

- **Each try is felt.** A node makes two in its first busy minute. We know of no way to find an allowance without meeting it once.
- **A hiccup of 15 ms lowers the limit for 3 s,** unless the node was waiting for the CPU too. Two at the same speed make the disk count as slow for a minute and a half, unless more follow.
- **Heavy writes may be a little slower.** Three nodes that each took 13 MB/s, on a disk with no ration, had write p99 of 23 and 26 ms, against 21 and 21 before.
  The host stole twice as much time in the worst of those runs. Loading was no slower.
- **A rebuild on such disks took 15.9 s, against 13.3,** and reads beside a bulk load had a p99 of 52 ms, against 36. One run each.
- **Nothing under 16 MB/s is found,** and a ration of operations is not either. **None of this has run on separate machines.**
