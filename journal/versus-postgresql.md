# Beside PostgreSQL

The aim was ten times PostgreSQL's rows a second in a rush, four times with curl or as CSV, and for 40 instants a quarter of its
time and a tenth of its CPU, all with read p99 within 1.5 times its baseline. **That has not been met.** With no limit on exports
the speed is there, and latency is ruined. With the governor, speed is at best 3.3 times PostgreSQL's, and with many partners latency is still over the limit.

## Method

    CGO_ENABLED=0 go build -o tidemark ./cmd/tidemark
    go run ./cmd/versus -tidemark ./tidemark -postgres /path/to/postgresql/bin

- Both servers have cores 0 to 3 of a 32-core AMD EPYC guest, and take turns. The live load has 4 more cores, and the partners 16.
- 5 million rows of 256 bytes. 4,000 reads and 1,000 durable transfers a second, open loop, Zipf 0.9.
- Tidemark is one node, so it has one replica. `pull` is compressed on the wire, and checks every piece. curl and psql are not
  compressed, and are checked by length and by row count.
- PostgreSQL 18.6 runs four `COPY`s at a time at nice 19, with the table in `shared_buffers`.
- Server CPU is what the night used, less the baseline's rate. So it includes what exports add to the cost of live traffic.
- Each line below is one run, with a baseline of 5 s, on a host that has other tenants. PostgreSQL made 4 copies, and its time
  is scaled to 40 (`-postgres-copies 4`). Here it ran at 0.8 to 1.0 million rows a second, but at 1.2 to 1.7 in an earlier
  *experiment*, so multiples of its speed may be too high by a half or more.
- *Share 2* and *no limit* are builds with the governor's share fixed, in cores. They are not settings of the product.

## Results

Commits `817bdbb` to `82f5d70`. Baseline read p99 was 0.7 to 1.1 ms for Tidemark (2.3 in the run marked *), and 0.4 to 1.0 ms for PostgreSQL.

| Night | System | Seconds | M rows/s | CPU s a copy | Read p99 ratio | Its worst 5 s | Write p99 ratio |
|---|---|---|---|---|---|---|---|
| Rush, NDJSON | PostgreSQL | 206 | 0.97 | 16.7 | 0.65 | 0.92 | 2.0 |
| | PostgreSQL | 259 | 0.77 | 20.2 | 2.2 | 2.7 | 4.1 |
| | **Tidemark** | 80 | 2.5 | 1.95 | 4.8 | 17 | 4.5 |
| | share 2 | 23 | 8.9 | 1.04 | 3.1 | 4.6 | 2.5 |
| | no limit | 13 | 14.9 | 0.60 | 43 | 47 | 20 |
| | `baseline`, which has no governor | 22 | 9.3 | 1.14 | 563 | 584 | 383 |
| Rush, curl | **Tidemark**, 20 copies | 46 | 2.2 | 2.06 | 4.4 | 10 | 4.3 |
| | no limit* | 17 | 12.0 | 0.80 | 101 | 113 | 39 |
| | `baseline`, 12 copies | 18 | 3.4 | 3.12 | 105 | 137 | 36 |
| Rush, CSV | PostgreSQL | 87 | 2.3 | 7.1 | 1.25 | 1.25 | 5.6 |
| | **Tidemark** | stopped after about 80 | under 2.6 | | | | |
| | no limit | 10 | 19.2 | 0.58 | 127 | 137 | 24 |
| 40 instants | PostgreSQL | 245 | 0.82 | 18.4 | 1.5 | 2.6 | 6.7 |
| | **Tidemark** | 145 | 1.4 | 3.90 | 4.1 | 6.4 | 3.6 |
| | share 2 | 47 | 4.2 | 2.09 | 3.7 | 6.5 | 3.7 |
| | no limit | 37 | 5.4 | 2.05 | 140 | 245 | 42 |
| | `baseline`, 5 copies | stopped after about 35 | under 0.7 | | | | |
| One export | PostgreSQL | 15 | 0.33 | 15.7 | 1.1 | 1.2 | 1.2 |
| | **Tidemark** | 21 | 0.23 | 19.8 | 0.86 | 1.05 | 0.63 |

The host kept the guest's cores waiting for 62 s in all during Tidemark's rush, and for 17 s during its night with curl.

| Median and worst of 20, nothing cached | Tidemark | PostgreSQL |
|---|---|---|
| From the request to the first byte | 198 and 294 ms, of which 150 is the wait for others to share the instant | 6 and 7 ms |
| A resume at a random offset | 36 and 135 ms | 6 and 8 ms, but at a new instant |

## Where the gap is

- **Room, not cost.** A copy in a rush costs a ninth to a thirtieth of PostgreSQL's CPU. But the kernel takes a core from a nice 19
  backend the moment that a read needs it, and Go's scheduler cannot do that to a slice. So PostgreSQL can fill every idle
  cycle, and we cannot.
- **Less room to begin with.** The live load alone takes 1.35 cores of the node, against about 0.6 of PostgreSQL in the *experiment*.
- **The governor gives up speed without gaining latency.** A fixed share of 2 cores was three times as fast, with ratios no worse.
- **A small share is dear.** The same copy costs twice the CPU when governed.

Waking an idle processor after each slice did not improve the ratios, nor did `GOMAXPROCS=8`. A process of its own at idle
priority, which is how PostgreSQL does it, has not been tried in the product.

## A harness that measured itself

The first version showed ratios of 4 to 175 at fixed shares. It started forty partners from the live load's own cores, and timed its
requests with `nanosleep`, which holds a Go processor. Partners now start from a thread on their own cores, and the load runs on a
timer that is a file. The governor changed at the same time, and the ratios fell to about 3.
