# Beside PostgreSQL

One node makes forty copies in a ninth of PostgreSQL's time, for a twelfth of its CPU. **Most of the targets are still not met**,
and in a rush with `pull` the worst 5 s of reads were over the limit in all six runs.

| Target | Median of three (each pair of runs) | Met? |
|---|---|---|
| Rush with `pull`: 10 times PostgreSQL's rows a second | 9.1 (9.0, 9.3, 9.1) | No |
| Rush with curl: 4 times | 7.0 (8.6, 6.4, 6.2) | Yes |
| Rush as CSV with `pull`: 4 times | 3.5 (4.3, 2.8, 3.8) | No |
| 40 instants: a quarter of its time | 0.25 (0.22, 0.36, 0.25) | On the line, and well over it once |
| 40 instants: a tenth of its CPU for each copy | 0.20 (0.17, 0.24, 0.20) | No |
| A resume in under 200 ms | 47 ms; the worst of 60 took 136 | Yes |
| Read p99 within 1.5 times in every 5 s | Held in 3 of 3 runs with curl and alone, 1 of 3 as CSV and with 40 instants, 0 of 3 in the rush | No |
| Write p99 within 2 times | 1.3 at most, over a whole night | Yes over the night; windows were not measured |

## Method

    CGO_ENABLED=0 go build -o tidemark ./cmd/tidemark
    go run ./cmd/versus -dir DIR -rounds 1 -postgres /path/to/postgresql/bin -postgres-copies 8
    go run ./cmd/versus -dir DIR -rounds 1 -tidemark ./tidemark

- Commit `94b32d8`. The last two commands ran alternately, three times each, so only one server was up at a time. The first run
  of each loaded its table, and the others restarted on it. The rush is the first night after a start.
- The server has cores 0 to 3 of a 32-core AMD EPYC guest that runs nothing else. The live load has 4 more, and the partners 16.
- 5 million rows of 256 bytes. 4,000 reads and 1,000 durable transfers a second, open loop, Zipf 0.9.
- Ratios are against the same server's p99 in the 10 s before that night.
- Tidemark is one node, so it has one replica. `pull` is compressed on the wire, and checks every piece. curl and psql are not
  compressed, and are checked by length and by row count. Nothing uses TLS, under which the node sends and the worker does not.
- PostgreSQL 18.6 runs four `COPY`s at a time at nice 19, with the table in `shared_buffers`. It made 8 copies, and its time is
  scaled to 40. Its NDJSON rush is the comparison for both `pull` and curl.
- PostgreSQL ran at 0.8 to 0.9 million rows a second as NDJSON, but at 1.2 to 1.7 in an earlier *experiment*. Against that speed the
  rush would be 4.6 to 6.5 times as fast, and curl 3.5 to 5.0.
- Server CPU includes child processes: Tidemark's export worker, and PostgreSQL's backends. It is what the night used less the
  baseline's rate, so it includes what exports add to the cost of live traffic.
- The host has other tenants. It kept the guest's cores waiting for 1.8, 0.7 and 1.3 s in all during PostgreSQL's runs, and for
  1.3, 4.5 and 2.6 s during Tidemark's. Each run lasted 3 to 4 minutes.

## Results

Each cell has the three runs in order.

| Night | System | Seconds | CPU s a copy | Baseline read p99, ms | Ratio over the night | In the worst 5 s | Baseline write p99, ms | Ratio over the night |
|---|---|---|---|---|---|---|---|---|
| Rush, NDJSON | PostgreSQL | 240, 213, 234 | 19.2, 17.3, 18.5 | 0.62, 0.42, 0.48 | 1.29, 1.47, 1.29 | 2.26, 2.10, 1.46 | 1.1, 0.9, 0.9 | 6.0, 6.7, 6.9 |
| | Tidemark, `pull` | 26.6, 22.9, 25.8 | 1.83, 1.46, 1.59 | 0.69, 0.82, 0.90 | 2.34, 1.41, 1.21 | 12.0, 5.12, 6.28 | 7.9, 8.3, 8.6 | 1.30, 1.22, 1.20 |
| | Tidemark, curl | 28.0, 33.2, 37.4 | 1.90, 1.78, 1.66 | 0.59, 0.68, 0.88 | 0.97, 0.95, 0.76 | 1.14, 1.13, 0.87 | 7.7, 8.9, 18.0* | 0.99, 0.87, 0.43* |
| Rush, CSV | PostgreSQL | 82, 77, 89 | 6.79, 6.28, 7.00 | 0.48, 0.44, 0.50 | 1.12, 1.01, 1.26 | 1.31, 1.05, 1.64 | 1.1, 0.9, 1.1 | 6.1, 7.5, 6.2 |
| | Tidemark | 19.2, 27.7, 23.4 | 1.21, 1.73, 1.39 | 0.59, 0.75, 0.90 | 1.24, 1.38, 0.96 | 3.34, 1.69, 1.01 | 7.8, 8.3, 8.5 | 1.10, 1.12, 0.96 |
| 40 instants | PostgreSQL | 246, 223, 241 | 19.1, 17.8, 18.5 | 0.62, 0.47, 0.65 | 1.19, 1.36, 1.06 | 2.07, 3.45, 1.73 | 1.1, 1.0, 1.2 | 5.7, 9.4, 5.3 |
| | Tidemark | 53.8, 80.1, 60.4 | 3.30, 4.24, 3.75 | 0.62, 0.89, 0.76 | 1.20, 1.32, 1.16 | 1.58, 2.71, 1.49 | 7.8, 8.4, 8.1 | 1.12, 1.23, 1.10 |
| One export | PostgreSQL | 16.1, 17.2, 16.0 | 15.9, 18.1, 15.2 | 0.49, 0.50, 0.63 | 0.98, 1.23, 0.89 | 1.13, 1.31, 1.00 | 1.1, 1.1, 1.3 | 0.93, 1.02, 0.93 |
| | Tidemark | 9.1, 10.2, 9.5 | 17.3, 17.4, 19.5 | 0.76, 3.42*, 0.76 | 0.88, 0.21*, 0.95 | 0.90, 0.22*, 1.14 | 10.0, 12.2*, 8.3 | 0.82, 0.66*, 0.99 |

\* The baseline was disturbed, so the ratio says little.

| Median of 20 (worst), in ms, with no piece cached | Tidemark | PostgreSQL |
|---|---|---|
| From the request to the first byte | 203 (285), 209 (307), 227 (338) | 7 (8), 5 (9), 7 (10) |
| A resume at a random offset | 47 (136), 46 (71), 56 (96) | 7 (15), 5 (6), 7 (11), but at a new instant |

Of Tidemark's time to the first byte, 150 ms is the wait for others to share the instant.

### Against the tag `baseline`

The rush with `pull` alone, alternately, each time on a newly loaded table. The `cmd/versus` of `94b32d8` drove both.

| | Seconds | CPU s a copy | Baseline read p99, ms | Ratio over the night | In the worst 5 s | Baseline write p99, ms | Ratio over the night | Cores kept waiting, s |
|---|---|---|---|---|---|---|---|---|
| `baseline`, which has no governor | 22.7, 18.4, 19.2 | 1.21, 1.03, 1.10 | 0.95, 0.74, 0.68 | 307, 259, 298 | 331, 270, 370 | 4.9, 3.9, 3.5 | 610, 349, 206 | 9.0, 0.9, 1.1 |
| `94b32d8` | 27.4, 26.5, 24.7 | 1.76, 1.80, 1.72 | 0.67, 0.68, 0.65 | 2.10, 2.95, 1.50 | 8.40, 24.6, 2.19 | 8.1, 7.9, 7.9 | 1.20, 1.33, 1.18 | 1.9, 1.6, 2.1 |

So the rush takes 1.4 times as long as it did, and 1.6 times the CPU, and does less than a hundredth of the harm to reads.

## Where the gap is

- **Short stalls spoil the rush.** In the three runs just above (`-series`), most half seconds had a read p99 under 1.1 ms. But the
  first had 13, 51 and 10 ms, and later ones here and there reached 33, 17 and 6. Nights with curl, which were never a server's
  first, had no bad window. That pointed at the kernel doubling the table of open files, while `socketpair` kept its Go processor.
  The node now grows the table as it starts (`732b254`), and [performance](../docs/performance.md) has the rush since then.
- **Writes start from a worse place.** Their ratio looks better than PostgreSQL's only because their p99 without exports is 8 ms
  against its 1. During a rush it is about 10 ms against its 6. At `baseline` it was 4 ms without exports.
- **The saving is all in sharing.** One export alone costs as much CPU as PostgreSQL's. Forty instants share less than one
  instant does, so a copy costs over twice as much as in the rush.
- PostgreSQL does not hold 1.5 times in every window either: it did in 3 of its 9 nights with many copies.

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
