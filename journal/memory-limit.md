# One limit on a node's memory

## Problem

`--memory-bytes` sized only the store's caches. Every other buffer had a constant that suited a large machine, so a node with `--memory-bytes 32MiB` reached 910 MB.

## Options

| Option | Verdict |
|---|---|
| Make `--memory-bytes` the whole limit | Release 0.1's docs show `--memory-bytes 64MiB`, which no node can keep to. Such nodes would no longer start, and those with a large figure would lose three quarters of their cache. |
| Only set Go's memory limit | It removes garbage, but not what is alive. It also misses the row cache, and the store's blocks in a build with cgo, which lie outside Go's heap. |
| One account from which every buffer draws | It would use memory best, but every part would have to wait for it or fail, and a follower that waits while it holds entries can deadlock. It was not built. |
| **One factor for every existing bound, and a collector that follows the process** (`339aab4`) | Chosen. Each part already had a bound and a behaviour at that bound. |

The factor is the memory beside the rows, divided by 3 GiB, and at most 1. The bounds do not add up to the limit: their worst cases do not come together, and the table in
[the manual](../docs/sizing.md#memory) is the evidence that they fit. The collector's limit is the node's, less a margin of an eighth or 128 MiB, and less whatever is resident outside Go's runtime. That is measured, so
it also covers C's allocator and the program's text. The least limit is set by one transaction of 16 MiB, of which two clients take a node to about 450 MiB.

The default is half of the machine, with a quarter of that for rows. That is the eighth that rows had before, and from 8 GiB up no bound changes.

## Results

Three storage nodes and the load shared four cores of a machine with a load average of about 35. The runs alternated. Each loaded 700,000 rows and then took 2,000 writes and 3,000 reads a second.

| Build and flag | Loading, thousand rows/s | Cores busy | Read p99, ms | Peak MiB |
|---|---|---|---|--:|
| Before, with the default of a 16 GiB machine | 119, 114, 120 | 1.96, 1.86, 2.12 | 2.0, 1.4, 2.0 | 902 |
| After, with that machine's default | 107, 111, 129 | 2.09, 2.04, 2.07 | 2.3, 2.6, 1.8 | 902 |
| After, `--memory-limit 512MiB` | 51, 55, 62 | 2.12, 1.96, 1.87 | 7.9, 1.8, 1.7 | 415 |

[The peaks](#the-peaks) are `VmHWM`, from one run each, or at 512 MiB the highest of two or three for the floods and the nights. One run of the floods and one of the single instant were builds with cgo, and that night had `GOMAXPROCS=16` and 200,000 rows.
Every copy equalled the replay. The latency gates failed, since everything shared four cores. Without export nodes, 40 partners of a 51 MB table took a node to 324 MiB.

    TIDEMARK_FLOOD=6s TIDEMARK_FLOOD_LIMIT_MIB=512 go test ./internal/rigs/e2e -run EveryFlood -v
    tidemark bench --dev 3 --export-nodes 1 --memory-limit 512MiB --writes 1500 --reads 1000 --skew 0 --plain 4 \
        --rows 300000 --width 1667 --format mixed    # or: --rows 1500000 --start staggered --spread 20s --hold 20s

A small node serves less of a flood. With 128 clients that send 16 MiB each, it commits 0.8 a second, against 2.0 with full-sized bounds on the same cores. It refuses sooner, and reading refused bodies takes its CPU.

## Wide rows under faults

The fault suite took nodes with a limit of 512 MiB to 550 MiB. We reproduced that on `31b8821`, in a build with cgo, with seven nodes, the clients and two busy loops on four cores:

    faults --seed 90316 --duration 0 --wait-limit 0 --wide --faults old-disk-image,full-disk,kill,long-pause \
        --node-flags "--split-bytes 16MiB --memory-limit 512MiB --export-disk-bytes 24MB"

A goroutine that was added for these runs read `VmHWM` and the runtime's metrics ten times a second, and wrote a heap profile at each new peak of the live heap.

| Found | Evidence | Change |
|---|---|---|
| A replica's state includes its prepared writes, and was one value in the store. Each batch, flush and compaction held copies of it. | States reached 20 MB. On one node, Pebble's batches and its buffers for values, blocks and Snappy were 208 of 265 MB of heap. | A state is stored in parts of 256 KiB, and a large one is saved less often (`0c75380`). |
| glibc kept the blocks and memtables that the store had freed. | Nine arenas had 190 MiB resident, while the whole store was allowed 64 MiB. The collector made up for that until it had no garbage left. | From half of the limit, the node fixes glibc's thresholds and trims its arenas (`600096c`, `5d804bf`). |
| Rendering a piece as columns takes about 35 MB, where we had reckoned 20. | It was two thirds of an export node's heap. | A node with 512 MiB renders two pieces at once, and not four (`600096c`). |
| The collector's margin was 64 MiB, though bursts are no smaller on a small node. | Even export nodes that were within their limit stood at 450 to 470 MiB. | The margin is at least 128 MiB (`600096c`). |
| Raft's limits on bytes were for each range, and did not follow the limit. | We found this by reading. With the suite's 50 ranges, entries were a tenth of the heap or less. | They shrink with the limit. A node also bounds the entries that wait for its log, and shares one allowance for unapplied entries among its ranges (`0c75380`). |

We made the changes together, so we cannot give each one's gain. In the first run after them, the largest live heap of a storage node fell from 255 to 128 MiB, and what it held outside Go's runtime from about 230 to 100 MiB.
The peaks now stand near 390 MiB because the collector lets garbage fill what is left under its margin. The largest live heap in any run was 218 MiB.

| Seed | Faults | Beside it on the four cores | Peak MiB before | After | Promises, after |
|---|--:|---|--:|--:|---|
| 90316 | 4 | Two busy loops | 577 | 391, 389 | Held in both runs |
| 70103 | 2 | Two busy loops | | 390 | Held |
| 5505, with no export nodes | 2 | Two busy loops | | 387 | Held |
| 5504, without cgo | 2 | Two busy loops | | 390 | The suite blamed `pull` for an instant that a full disk had ended, as it may. |
| 70108 | 2 | Two busy loops | | 393 | **Work without the export nodes took over 90 s,** and instants ended with `budget`. |
| 90316, dealt from every kind | 7 before, 8 after | Two busy loops before; a second suite or the floods after | 548 | 396 | **The same.** |
| 5501, with `GOMAXPROCS=16` | 3 | A second suite | | 393 | **The same, and the export nodes lacked observers after 2 minutes.** |
| 5501 likewise, old and new side by side | 0 | Each other | 741 | 392 | **Both lacked observers after 2 minutes,** before their first fault. The old build's downloads also gave up. |

We take the slow work to be downloads from storage nodes that have no idle time, and so run at their lowest pace. We did not confirm that. The suite's checker does not know of `--export-disk-bytes`, and so accepts no `budget` that this flag causes. With seed 70108, the logs show instants ended at 22 to 24 MB of history, as documented.
Nine of the floods, those with transactions and wide rows, peaked at 402 MiB beside a running suite.

The default settings are no slower. Three nodes and the load shared four cores, with 600,000 rows, 4,000 row writes and 4,000 reads a second. The runs alternated, and the new build is `0c75380` with `5d804bf`.

| Build | Loading, thousand rows/s | Cores busy | Read p99, ms | Write p99, ms | Cores busy in an export |
|---|---|---|---|---|---|
| `31b8821` | 153, 153, 139 | 1.99, 2.20, 2.23 | 1.7, 2.1, 2.2 | 10.2, 11.1, 11.8 | 2.50, 2.54, 2.67 |
| New | 156, 141, 147 | 2.01, 1.85, 2.30 | 1.8, 1.8, 2.5 | 10.8, 10.8, 11.9 | 2.40, 2.51, 2.62 |

At first every node fixed glibc's thresholds at its start. An export then kept 2.45 to 2.71 cores busy, against 2.26 to 2.38, in three runs each. That may have been the host, but a node with memory to spare gains nothing from it, so it now waits for half of the limit.

## Wrong guesses

- **That the overshoot under faults came from catching up, or from a starved collector.** Snapshots hardly showed in the profiles. The runtime's limit on the collector's CPU had not come on at the peaks of 548 and 577 MiB. It had at the peak of 741 MiB, once the live heap left the collector no room.
- **That setting the collector is free.** Both calls stop the world. The first version made them up to 20 times a second, and the release before it twice. They are now made only for a real change (`8f3c65b`).
- **That the lists of pieces were the last cost of pieces times instants.** The cache's index has 550 bytes for each rendering, and a patch takes almost no disk. An export node in production
  could have reached four million renderings. The index now forgets the oldest beyond 400,000.

## Left

Nothing refuses work by the memory that is really in use. So long headers from clients with a key can still pass the limit. Large transactions [were bounded later](bugs/add-to-large-rows.md).
So [was the queue for a slow peer](bugs/slow-peers-pass-memory-limit.md).

## The peaks

| Peak resident MiB, of the largest storage node and of the export node | Limit of 512 MiB | Limit of 2 GiB |
|---|--:|--:|
| Loading 670 MB of wide rows | 389 and 342 | 958 and 1,025 |
| Rebuilding a dead node's replicas, under writes | 451 and 447 | 1,180 and 1,169 |
| The worst of [the floods](../docs/overload.md) | 494 | 1,146 |
| Every node flooded with the largest transactions, while nodes are paused and killed | 458 | |
| 40 partners at one instant | 453 and 485 | 1,543 and 1,776 |
| 40 partners at 40 instants | 438 and 463 | 1,088 and 1,442 |
| The fault suite, with rows of 128 KB and too few cores | 396 and 396 | |
| 2,000 downloads that stall, with rows of 900 KB | 415 and 445 | |

The nodes shared four cores of an AMD EPYC guest. The method is under Results, above. At 512 MiB, all rows but the fault suite's and that of every node's flood were measured with a margin of 64 MiB for the collector.

## The rules at cluster version 6

A split is refused if it would give the storage nodes more than 100,000 replicas each, or 12,500 at 512 MiB. Beyond eight instants, a new one gets 429 if a storage node's replicas would then take half of its limit, at 15 KB each and 400 bytes more for each of their instants. Both rules take every node to have the same limit. A node that passes its limit logs a warning, and goes on serving.
