# Beside PostgreSQL

One node makes forty copies in about a tenth of PostgreSQL's time, for a sixteenth of its CPU. The targets for speed are met or nearly so.
**The one for reads is not:** with 40 copies by `pull`, the worst 5 s were over the limit in every run with a sound baseline.

| Target | By the medians (each pair of runs) | Met? | At `94b32d8` |
|---|---|---|---|
| Rush with `pull`: 10 times PostgreSQL's rows a second | 9.5 (11.1, 8.5, 10.8) | In two pairs of three | 9.1 |
| Rush with curl: 4 times | 4.7 (4.3, 5.0, 5.3) | Yes | 7.0 |
| Rush as CSV with `pull`: 4 times | 4.8 (4.8, 4.3, 4.9) | Yes | 3.5 |
| 40 instants: a quarter of its time | 0.19 (0.19, 0.18, 0.20) | Yes | 0.25 |
| 40 instants: a tenth of its CPU for each copy | 0.11 (0.11, 0.12, 0.11) | No | 0.20 |
| A resume in under 200 ms | 36 ms; the worst of 60 took 68 | Yes | 47 ms |
| Read p99 within 1.5 times in every 5 s | Held with curl and alone; never as CSV, in the rush or with 40 instants | No | No |
| Write p99 within 2 times in every 5 s | 1.8 at most | Yes, but not in one [further run](#what-changed) | Not measured |

The last column is from an earlier series, in which PostgreSQL ran at half the speed: 234 s for the rush, against Tidemark's 26, or 33 with curl.
We had suspected that those multiples were too high. Against one run of PostgreSQL at 112 s, `0b806ea` was only 4.8 to 8 times as fast in five rushes.

## Method

    CGO_ENABLED=0 go build -o tidemark ./cmd/tidemark
    cores="-server-cpus 16-19 -load-cpus 20-21 -partner-cpus 22-31"
    go run ./cmd/versus $cores -dir DIR -rounds 1 -postgres /path/to/postgresql/bin -postgres-copies 8
    go run ./cmd/versus $cores -dir DIR -rounds 1 -tidemark ./tidemark

- Commit `e0e42a2`. The last two commands ran alternately, three times each, so only one server was up at a time. Each restarted
  on a table that was already loaded, and the rush is the first night after a start. The comparison of two builds below ran before Tidemark's third turn.
- The machine is a 32-core AMD EPYC guest. **Other jobs, fault tests among them, kept cores 0 to 15 busy** and used the same disk. The same benchmark of rendering
  took 1.7 times as long at one time as at another. The host kept our cores waiting for under half a second in each run.
- 5 million rows of 256 bytes. 4,000 reads and 1,000 durable transfers a second, open loop, Zipf 0.9.
- Ratios are against the same server's p99 in the 10 s before that night.
- Tidemark is one node, so it has one replica. `pull` is compressed on the wire, and checks every piece. curl and psql are not
  compressed, and are checked by length and by row count. Nothing uses TLS, under which the node reads and sends every piece itself.
- PostgreSQL 18.6 runs four `COPY`s at a time at nice 19, with the table in `shared_buffers`. It made 8 copies, and its time is
  scaled to 40. Its NDJSON rush is the comparison for both `pull` and curl.
- Server CPU includes child processes: Tidemark's export worker, and PostgreSQL's backends. It is what the night used less the
  baseline's rate, so it includes what exports add to the cost of live traffic.

## Results

Each cell has the three runs in order.

| Night | System | Seconds | CPU s a copy | Baseline read p99, ms | Ratio over the night | In the worst 5 s | Baseline write p99, ms | In the worst 5 s |
|---|---|---|---|---|---|---|---|---|
| Rush, NDJSON | PostgreSQL | 121, 121, 138 | 10.2, 10.7, 11.7 | 1.86*, 0.33, 0.38 | 0.17*, 0.99, 0.96 | 0.18*, 1.09, 1.09 | 4.6*, 0.7, 1.0 | 1.5*, 11.6, 8.1 |
| | Tidemark, `pull` | 10.9, 14.3, 12.8 | 0.62, 0.66, 0.71 | 0.39, 3.97*, 0.47 | 1.50, 0.72*, 1.41 | 1.62, 0.93*, 1.81 | 7.3, 12.8*, 7.5 | 1.13, 0.99*, 1.34 |
| | Tidemark, curl | 28.4, 24.0, 25.9 | 1.47, 1.39, 1.28 | 0.42, 0.41, 0.41 | 1.10, 1.19, 1.10 | 1.48, 1.36, 1.17 | 7.4, 7.3, 7.4 | 1.07, 1.12, 1.07 |
| Rush, CSV | PostgreSQL | 62, 54, 68 | 4.62, 4.56, 5.67 | 0.33, 0.33, 0.37 | 1.09, 1.19, 1.14 | 1.14, 1.20, 1.28 | 0.7, 0.7, 0.8 | 9.7, 10.4, 9.5 |
| | Tidemark | 13.0, 12.5, 13.7 | 0.81, 0.77, 0.90 | 0.35, 0.42, 0.39 | 2.19, 1.73, 2.09 | 2.50, 2.00, 2.82 | 7.1, 7.8, 7.4 | 1.24, 1.09, 1.77 |
| 40 instants | PostgreSQL | 129, 129, 129 | 10.8, 10.9, 11.0 | 0.34, 0.32, 0.30 | 1.01, 1.14, 1.16 | 1.55, 1.39, 1.24 | 0.8, 0.7, 0.7 | 10.4, 10.3, 9.5 |
| | Tidemark | 24.4, 23.0, 25.3 | 1.19, 1.27, 1.20 | 0.44, 0.42, 0.60 | 1.56, 1.56, 1.37 | 2.73, 1.93, 1.89 | 7.5, 7.4, 7.9 | 1.30, 1.36, 1.37 |
| One export | PostgreSQL | 10.9, 11.8, 9.8 | 11.4, 12.2, 10.5 | 0.30, 0.38, 0.34 | 4.14, 5.52, 1.04 | 8.95, 8.71, 1.07 | 0.8, 0.8, 1.9* | 6.5, 7.9, 0.7* |
| | Tidemark | 6.7, 5.3, 5.6 | 14.0, 9.5, 12.1 | 0.50, 0.44, 0.39 | 1.08, 0.93, 1.11 | 1.06, 0.92, 1.09 | 7.6, 66*, 7.4 | 1.00, 0.14*, 1.17 |

\* The baseline was disturbed, so the ratio says little. So, we suspect, were two of PostgreSQL's single exports.

| Median of 20 (worst), in ms, with no piece cached | Tidemark | PostgreSQL |
|---|---|---|
| From the request to the first byte | 193 (260), 202 (305), 197 (239) | 5 (8), 5 (7), 6 (11) |
| A resume at a random offset | 31 (45), 41 (68), 36 (54) | 6 (11), 5 (7), 6 (8), but at a new instant |

Of Tidemark's time to the first byte, 150 ms is the wait for others to share the instant.

## What changed

At `0b806ea` a rush filled the four cores: a quarter went to rendering, and almost a third to sending. [Sharing scans](sharing-scans.md#sending) has the
steps that made both cheaper. The final runs had worse read ratios than some before those steps, so we ran the two builds one after the other.

| With a baseline of 5 s | Build | Seconds | CPU s a copy | Reads over the night | Worst 5 s | Writes, worst 5 s |
|---|---|---|---|---|---|---|
| Rush, CSV, twice | `0b806ea` | 17.2, 16.2 | 1.02, 1.09 | 1.76, 1.59 | 8.19, 1.98 | 1.59, 1.15 |
| | `e0e42a2` | 10.1, 12.3 | 0.56, 0.77 | 1.56, 1.57 | 3.68, 1.88 | 1.51, 1.27 |
| 40 instants | `0b806ea` | 34.3 | 1.98 | 1.36 | 1.57 | 1.98 |
| | `e0e42a2` | 23.7 | 1.31 | 1.62 | 1.69 | 3.42 |

Both miss there. Earlier, on a quieter machine, `0b806ea` had kept CSV within 1.14. So the other jobs explain much, but these few runs do not rule out
that faster sending does a little more harm.

## Where the gap is

- **The governor allows more than the promise.** Its least margin is 180 µs, which is half of a baseline of 0.36 ms, and it lets one period in five exceed that.
  In the runs above most half seconds had a p99 of 0.45 to 0.65 ms.
- **Short stalls spoil windows.** Every few seconds one half second reaches 2 to 4 ms, and now and then 19. Some are probably the node's collector,
  which ran about every 10 s, and marked for 20 ms on all four processors. We did not match them one by one.
- **Writes start from a worse place.** Their ratio looks better than PostgreSQL's only because their p99 without exports is 7 ms against its 0.7.
- **The saving is all in sharing.** One export alone costs as much CPU as PostgreSQL's.
- **The partners are near their limit too.** Forty take about 85 s of CPU, which is 8.5 s on their ten cores.

An earlier stall is gone. A node's first rush had half seconds at 10 to 51 ms, and later nights did not. That pointed at the kernel doubling the table of
open files, while `socketpair` kept its Go processor. The node now grows the table as it starts (`732b254`).

## Earlier runs

### Against the baseline, `38ff094`

The rush with `pull` alone, on a machine that ran nothing else, alternately, each time on a newly loaded table. The `cmd/versus` of `94b32d8` drove both.

| | Seconds | CPU s a copy | Baseline read p99, ms | Ratio over the night | In the worst 5 s | Baseline write p99, ms | Ratio over the night | Cores kept waiting, s |
|---|---|---|---|---|---|---|---|---|
| `38ff094`, which has no governor | 22.7, 18.4, 19.2 | 1.21, 1.03, 1.10 | 0.95, 0.74, 0.68 | 307, 259, 298 | 331, 270, 370 | 4.9, 3.9, 3.5 | 610, 349, 206 | 9.0, 0.9, 1.1 |
| `94b32d8` | 27.4, 26.5, 24.7 | 1.76, 1.80, 1.72 | 0.67, 0.68, 0.65 | 2.10, 2.95, 1.50 | 8.40, 24.6, 2.19 | 8.1, 7.9, 7.9 | 1.20, 1.33, 1.18 | 1.9, 1.6, 2.1 |

So the rush takes 1.4 times as long as it did, and 1.6 times the CPU, and does less than a hundredth of the harm to reads.

### Five processes with room to spare

`tidemark bench` with its defaults, and 14 to 16 cores for the nodes where [the present figures](../docs/performance.md#five-processes-on-one-machine) have 10.
The first two lines alternated on a machine that ran nothing else. Their worst window always came 30 s into the night, for [a reason since found](background-work.md).

| | Longest wait | Read p99 without exports | Whole night | Worst 5 s |
|---|---|---|---|---|
| Without the worker (`c8f635a`), three runs | 51 to 66 s | 1.4 to 1.9 ms | 1.1 to 1.3 | **3.4 to 5.5** |
| With it (`78e2e13`), three runs | 36 to 52 s | 1.0 to 1.1 ms | 1.1 to 1.4 | **2.0 to 3.1** |
| `94b32d8`, two runs, which passed every gate | 35 and 37 s | 0.7 ms | 1.1 | 1.4 |
| `053786c`, two runs, while fault tests ran on other cores | 31 and 59 s | 0.6 and 1.8 ms | 1.3 and 0.6 | **1.5** and **1.6** |
| `c265e29`, one run | 35 s | 0.6 ms | 1.4 | **1.50** |
| The same, with uncompressed streams (`--plain 40`), which passed | 44 s | 0.5 ms | 1.2 | 1.4 |
| The same, with the load doubling from half after 10 s; against the full load's baseline | 33 s | 0.5 ms | **1.6** | **62 ms** once; else 1.8 at most |
| `94b32d8`, 40 instants within 60 s | 128 s | 0.6 ms | **1.9** | **8.2** |

## Before the worker

At commits `817bdbb` to `82f5d70` exports ran inside the node. The kernel takes a core from a nice 19 backend the moment that a
read needs it, and Go's scheduler cannot do that to a goroutine. So we could have speed or, at best, less bad latency.
[Isolation](isolation.md) tells of the worker that changed this. These are single runs on a busier host, with a baseline of 5 s;
PostgreSQL's rush took 206 and 259 s. *Share 2* and *no limit* were builds with the governor's share fixed, in cores.

| Night | Build | Seconds | CPU s a copy | Read p99 ratio | Its worst 5 s | Write p99 ratio |
|---|---|---|---|---|---|---|
| Rush, NDJSON | governed | 80 | 1.95 | 4.8 | 17 | 4.5 |
| | share 2 | 23 | 1.04 | 3.1 | 4.6 | 2.5 |
| | no limit | 13 | 0.60 | 43 | 47 | 20 |
| Rush, curl | governed, only 20 copies | 46 | 2.06 | 4.4 | 10 | 4.3 |
| | no limit | 17 | 0.80 | 101 | 113 | 39 |
| Rush, CSV | governed | stopped after about 80 | | | | |
| | no limit | 10 | 0.58 | 127 | 137 | 24 |
| 40 instants | governed | 145 | 3.90 | 4.1 | 6.4 | 3.6 |
| | share 2 | 47 | 2.09 | 3.7 | 6.5 | 3.7 |
| | no limit | 37 | 2.05 | 140 | 245 | 42 |
| One export | governed | 21 | 19.8 | 0.86 | 1.05 | 0.63 |

Waking an idle processor after each slice did not improve the ratios, nor did `GOMAXPROCS=8`.

## A harness that measured itself

The first version showed ratios of 4 to 175 at fixed shares. It started forty partners from the live load's own cores, and timed its
requests with `nanosleep`, which holds a Go processor. Partners now start from a thread on their own cores, and the load runs on a
timer that is a file. The governor changed at the same time, and the ratios fell to about 3.

## Release 0.2

All of Tidemark's processes had 4 cores of a 32-core AMD EPYC guest that ran nothing else, with 5 million rows of 256 bytes, 4,000 reads and 1,000 transfers a second.
The live load and the 40 partners, who use `pull`, had other cores. There is one replica, and no TLS. A lone node [syncs twice for each write](bugs/zeroed-log-tail.md), and these runs had one sync. Baselines lasted 60 s, which is shorter than the method asks for the longer nights, or 30 s with the export node.

    go run ./cmd/versus -tidemark ./tidemark -nights rush -server-cpus 0-3 -load-cpus 4-7 -partner-cpus 8-13
    go run ./cmd/versus ... -export-nodes 1 -server-cpus 0-1 -export-cpus 2-3 -baseline 30s

| 40 copies at once, as NDJSON | Runs | Seconds | CPU s a copy | Read p99 without exports | Reads, at worst | Writes, at worst | Verdict |
|---|--:|--:|--:|--:|---|---|---|
| One storage node | 3 | 120 to 160 | 1.7 to 2.0 | 0.7 ms | 1.13, 1.26, 1.11 | 1.03, 1.07, 1.05 | All passed |
| The same, with the partners on 24 cores | 2 | 86 to 88 | 1.3 | 0.6 to 0.8 ms | 1.28, 1.38, **2.36** | 1.04, 1.07, 1.20 | Both failed |
| One storage and one export node, on two cores each | 1 | 24 | 0.6 | 0.7 ms | 1.34, 1.32, 1.40 | 1.10, 1.10, 1.13 | Passed |
| PostgreSQL 15, four exports at a time at nice 19, scaled from 8 copies | 1 | 230 | 18 | 0.7 ms | 1.17; worst 5 s 1.38 | 3.9; 0.4 | Void |

PostgreSQL ran with shorter baselines, on a like machine that other jobs were using, so its time may be too high.

That export node had no pace. One that shares a disk with a storage node [slows down](../docs/export-nodes.md) when syncs there do, so it may take longer.
On one machine, give the export node cores of its own with `taskset`, and keep the partners to a few cores. On this guest, 22 busy cores of any kind take read p99 on the other cores to about three times its level, and 6 do not.

Light traffic slows an export by about two fifths. One curl of 3 million rows from one node on four cores took 4.4 s alone, and 6.3 s beside 500 reads a second on another table. These are medians of three runs.
The second download cost the node 15 s of CPU.
