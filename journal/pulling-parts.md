# Pulling Parquet parts

## The problem

A part of the ledger has 8 MB, where a piece has 0.5 MB on the wire. A link of 240 ms that loses 0.5% of its packets gives one connection about 90 kB/s, so a part would take a minute and a half.

## The design

A part is fetched in *spans*, by `Range`, and a span takes a piece's place in [the download's window](download-window.md). So parts get the same count of connections, and the same handling of stalls and failed nodes, from the same code.
A span is what a connection brings in 3 s, from 96 KiB to 1 MiB, and grows to 4 MiB in a long download. Stripes off the ends of whole parts were not built: many parts would be unfinished at once, and a killed `pull` would lose them all.

The files are their own state. A part with the right name and SHA-256 is not fetched again, so a second export of the same snapshot goes on where the first ended. Parts waited under hidden names, which we took readers to skip. They do not, so parts now [wait beside the folder](bugs/one-whole-copy.md).

Shard 0 is the same as shard N, because schedulers number their tasks from 0 or from 1, and a wrong guess would lose parts silently. `verify` ignores the manifest's own word that it is a shard, since that is not signed.

## Measurements

The cluster was `dev --nodes 1 --export-nodes 2`, warm, at `46d9632`, on three cores of a busy machine. For 1,026 MB of NDJSON, `pull` took 0.60 to 0.63 s of CPU in four runs as parts, half of it in the kernel.
Converting the same rows to one Parquet file took 6.7 and 6.9 s.

These are single runs through `cmd/longlink` with Reno, in seconds. In brackets is what is left after the link's own time for the bytes.

| Link | Faults | MB as columns; as parts | NDJSON | Parts |
|---|---|---|--:|--:|
| 500 Mbit/s, 20 ms, 0.005% | | 82; 129 | 2.3 (1.0) | 2.9 (0.8) |
| 1 Gbit/s, 90 ms, 0.1% | | 163; 259 | 4.3 (3.0) | 5.2 (3.1) |
| 50 Mbit/s, 90 ms, 0.1% | Four kinds, every 7 s | 82; 129 | 19.2 (6.2) | 31.7 (11.0) |
| 100 Mbit/s, 240 ms, 0.5% | | 82; 129 | 12.6 (6.1) | 16.2 (5.8) |
| 10 Mbit/s, 240 ms, 0.5% | | 2.5; 3.9 | 5.6 (3.6) | 7.6 (4.5) |
| | | 25; 39 | 24.4 (4.7) | 35.8 (4.5) |
| | Four kinds, every 10 s | 25; 39 | 37.1 (17.4) | 45.2 (13.9) |

So parts fill a link as well as pieces do. They still took 1.2 to 1.7 times as long, because they had 1.6 times the bytes.
