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

## How the bench counts

- **Percentiles** come from an HdrHistogram for each second, to within 1%. All workers' histograms are added up first.
- **The bench keeps its own noise out.** It collects garbage rarely, and on one machine it runs the partners in a second process at the lowest priority. It warns if they use over 70% of their cores.
- **Server CPU per copy** is what the nodes used in the night, less the baseline's rate for as long, divided by the copies. It is too low if the live load cost less than in the baseline, as when a node is down.
- **Wire bytes** are counted at each partner's sockets, with headers and with what was lost in drops. Bytes held and cleanup time come from the cluster, whose figures can be 5 s old.
- **Files** outside the stores and logs must return to within 1 MiB a node of their earlier size. Standing copies count with the stores. The stores may keep what the table's own churn can explain: their variation in the baseline, 64 MiB a node, and every row written since.

A row is a function of the seed, its id, its revision and its balance. The bench renders rows with its own code, and records only each acknowledged operation and its timestamp.
A partner hashes its lines in a way that depends on their order, and the replay computes the same hash for every instant. A wait for Parquet ends with the last part's SHA-256, and those rows are checked after the night.

"Acknowledged before" is judged within each worker, because no check compares two machines' clocks. A read that finds no row is checked only against the row's last delete. Worker 0 needs about 80 bytes
of memory for each row write and each read of the run.

Worker 0 listens at `--coordinator` and prints the report. All workers share the loading. Then the first half send the live load, and the others run the partners. A worker joins by proving that it has
the same flags and API key. After that only barriers and records pass between them, unencrypted.
