# Checking forty copies without keeping one

## The problem

A night on the reference cluster delivers 40 copies of 12.8 GB, at up to 40 different instants. Each must be compared
with a replay of the acknowledged transactions. The export's own checksum cannot do it: the server computes it, and
it ignores order. A fake cluster that drops a row, tears a transfer or swaps two pieces, and keeps its totals
consistent, passes the client's verification every time (`TestPlantedBugsFailTheirGate`).

## Options

| Digest | Replay for 50 million rows and 40 instants |
|---|---|
| A hash of the whole stream | Renders the table for each instant. At the measured 194 ns a row, about 390 CPU-seconds. Not built. |
| A sum of hashes of adjacent pairs, updated per write | One rendering, but each insert or delete must find its live neighbours. Not built. |
| A polynomial in the lines' hashes, joined over blocks | One rendering, one more per changed row, and a multiply-add per row and instant. |

We chose the last. With blocks of 4,096 ids the lines' hashes stay in cache, and going over them again for each
instant is so cheap that no incremental update is needed. `BenchmarkReplay` (9 million row writes) takes 5.6 s on 4 cores.

## Rows

The first vocabulary had 2,048 words, and 256-byte rows compressed 3.5 to 1, which would have flattered the wire
figures. With 8,192 words they compress 3.2 to 1, and 1,667-byte rows 2.6 to 1 (zstd's fastest level).

Each row carries its revision, so the state that an earlier run left can be read back from one export. Keeping the
record in a file was rejected: a run that is killed leaves a table that the file does not describe.
