# The job, and the number that judges it

## Problem

"Export a big table" can be tuned in many directions. We needed one job and one figure, and a way to tell a
real gain from one that was paid for by live traffic or by a wrong copy.

## What existing systems do with it

*Experiment* (`experiments/peers`): one node on 4 cores, 5 million rows of 256 bytes, 4,000 reads and
1,000 transfers a second, 40 exports.

| System | Export rate | Read p99 against no exports |
|---|---|---|
| PostgreSQL 18, all 40 at once | 1.1 M rows/s | 26 to 34 times |
| PostgreSQL, 4 at a time at nice 19 | 1.2 to 1.7 M rows/s as NDJSON, 2.6 to 3.3 M as CSV | no worse; write p99 3 to 7 times |
| etcd 3.4 | 0.4 M rows/s | its baseline was already over 140 ms |
| MongoDB 8 | 1.0 M rows/s | about 16 s |

None of them can resume an export, and each scans the table once for every partner.

## Decision

The job is the nightly pull: 40 partners, each wanting a whole and verified copy, over links that drop, from a table
that takes skewed transactions. The number is **the longest wait from request to verified copy**.

A run counts only if every copy equals an independent replay, no write is lost, 99% of writes commit, and in every
window read p99 stays within 1.5 times, and write p99 within 2 times, the same load without exports. Load is open loop.

Options that we turned down:

- **Rows a second.** It rewards starving the writers. etcd "passed" a read-latency limit with 40 exports that way.
- **The mean wait.** A queue that leaves one partner until morning would score well.
- **p99 over the whole night.** A two-second stall vanishes in it, so each window is judged.

The peer to beat is PostgreSQL at its best setting, not its default.

## Wrong guess

We expected PostgreSQL to need an elaborate setup to protect its reads. Four exports at nice 19 were enough,
and that is a high bar: one core of Pebble scan plus zstd does no better. A scan for each partner can only tie,
so the design has to share work between partners.
