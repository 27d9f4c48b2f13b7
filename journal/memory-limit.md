# One limit on a node's memory

## Problem

`--memory-bytes` sized only the store's caches. Every other buffer had a constant that suited a large machine, so a node with `--memory-bytes 32MiB` reached 910 MB.

## Options

| Option | Verdict |
|---|---|
| Make `--memory-bytes` the whole limit | The first release's docs show `--memory-bytes 64MiB`, which no node can keep to. Such nodes would no longer start, and those with a large figure would lose three quarters of their cache. |
| Only set Go's memory limit | It removes garbage, but not what is alive. It also misses the row cache, and the store's blocks in a build with cgo, which lie outside Go's heap. |
| One account from which every buffer draws | It would use memory best, but every part would have to wait for it or fail, and a follower that waits while it holds entries can deadlock. It was not built. |
| **One factor for every existing bound, and a collector that follows the process** (`339aab4`) | Chosen. Each part already had a bound and a behaviour at that bound. |

The factor is the memory beside the rows, divided by 3 GiB, and at most 1. The bounds do not add up to the limit: their worst cases do not come together, and the table in
[the manual](../docs/operations.md#memory) is the evidence that they fit. The collector's limit is seven eighths of the node's, less whatever is resident outside Go's runtime. That is measured, so
it also covers C's allocator and the program's text. The least limit is set by one transaction of 16 MiB, of which two clients take a node to about 450 MiB.

The default is half of the machine, with a quarter of that for rows. That is the eighth that rows had before, and from 8 GiB up no bound changes.

## Results

Three storage nodes and the load shared four cores of a machine with a load average of about 35. The runs alternated. Each loaded 700,000 rows and then took 2,000 writes and 3,000 reads a second.

| Build and flag | Loading, thousand rows/s | Cores busy | Read p99, ms | Peak MiB |
|---|---|---|---|--:|
| Before, with the default of a 16 GiB machine | 119, 114, 120 | 1.96, 1.86, 2.12 | 2.0, 1.4, 2.0 | 902 |
| After, with that machine's default | 107, 111, 129 | 2.09, 2.04, 2.07 | 2.3, 2.6, 1.8 | 902 |
| After, `--memory-limit 512MiB` | 51, 55, 62 | 2.12, 1.96, 1.87 | 7.9, 1.8, 1.7 | 415 |

The manual's peaks are `VmHWM`, from one run each, or at 512 MiB the highest of two or three for the floods and the nights. One run of the floods and one of the single instant were builds with cgo, and that night had `GOMAXPROCS=16` and 200,000 rows.
Every copy equalled the replay. The latency gates failed, since everything shared four cores. Without export nodes, 40 partners of a 51 MB table took a node to 324 MiB.

    TIDEMARK_FLOOD=6s TIDEMARK_FLOOD_LIMIT_MIB=512 go test ./internal/rigs/e2e -run EveryFlood -v
    tidemark bench --dev 3 --export-nodes 1 --memory-limit 512MiB --writes 1500 --reads 1000 --skew 0 --plain 4 \
        --rows 300000 --width 1667 --format mixed    # or: --rows 1500000 --start staggered --spread 20s --hold 20s

A small node serves less of a flood. With 128 clients that send 16 MiB each, it commits 0.8 a second, against 2.0 with full-sized bounds on the same cores. It refuses sooner, and reading refused bodies takes its CPU.

## Wrong guesses

- **That setting the collector is free.** Both calls stop the world. The first version made them up to 20 times a second, and the release before it twice. They are now made only for a real change (`8f3c65b`).
- **That the lists of pieces were the last cost of pieces times instants.** The cache's index has 550 bytes for each rendering, and a patch takes almost no disk. An export node in production
  could have reached four million renderings. The index now forgets the oldest beyond 400,000.

## Left

Nothing refuses work by the memory that is really in use. So one transaction that adds to thousands of 1 MiB rows, many nodes that flood one follower, and long headers from clients with a key can still pass the limit.
