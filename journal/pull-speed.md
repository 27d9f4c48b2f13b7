# What limits `pull`

The aim was 1 GB/s of text on four cores, in any format. **It is missed.** The figures are for 513 MB of NDJSON, or the same rows as 312 MB of CSV, from a warm export node on a fifth core into a file on ext4.
Other jobs kept the 32-core guest at a load of 25 to 45. Builds were run alternately, five times each for plain text and three for the rest.

| Seconds | The first release | Before this work | Now | Text a second, now |
|---|--:|--:|--:|--:|
| NDJSON | 0.52 to 0.64 | 0.63 to 0.74 | 0.70 to 0.75 | 0.7 GB |
| CSV | 0.37 to 0.51 | 0.51 to 0.58 | 0.52 to 0.56 | 0.6 GB |
| NDJSON in zstd | | 3.3 | 2.4 to 2.5 | 0.2 GB |
| [Parquet](parquet.md) | | 5.7 to 6.4 | 1.7 to 1.8 | 0.3 GB |

The code for plain text did not change, so its two columns show the noise. The first release is quicker over loopback, since it computes neither the digests nor SHA-256. It takes twice the bytes from the link.

## The roofline

| CPU seconds for NDJSON, from `perf` | |
|---|--:|
| Decoding columns and making lines | 0.65 |
| The kernel: page cache, writing back, sockets | 0.5 |
| SHA-256, on one core | 0.4 |
| Finding rows, CRC-32 and the digest | 0.27 |
| The part file's CRC-32C | 0.06 |
| The runtime and the rest | 0.2 |

That is about 2.1 s, so four cores cannot pass 1.0 GB/s even if none is ever idle. About 0.03 s goes before the first piece, and up to 0.09 s in the last sync. In between, 3.5 cores are at work.
Into `/dev/null` it takes 0.54 to 0.64 s. On this disk `dd` with a sync wrote the same bytes in 1.0 s, and in 0.55 s without the page cache.

We had guessed that stalls were the fault, since each write waits for its hash. They were not.

| Attempt | Outcome |
|---|---|
| Hash each piece as soon as it is checked, ahead of the writer (`8552633`) | Removed. Its median was 0.72 s against 0.76 in one series, and 0.74 against 0.82 in another, but the ranges overlapped, and Parquet was no quicker. |
| Start writing back after each write, with `sync_file_range` | Not kept: 0.64 to 0.97 s, against 0.73 to 1.04. |
| **Compress the frames of several pieces at once** (`e347c89`) | Kept. A piece makes only three frames, and each write waited for its own. The file has the same bytes. |
| zstd's fastest level | Not kept, because it changes the file. It takes about half the time, for 1.5% more bytes of NDJSON and 7% more of CSV. |

No function of ours is over 6% of the profile. CSV still costs the client more CPU than text did, and the three small savings that we saw in its profile, in finding lines, in the CRC's last bytes and in
looking for quotes, add up to about a twentieth. What is left would take vector instructions, or fewer checks.

## curl

Seconds for the same NDJSON into `/dev/null`, with the nodes on four cores and curl on a fifth, in three alternating rounds. All gave the same bytes.

| | The first release, 3 nodes | Now, 3 nodes | Now, with an export node |
|---|--:|--:|--:|
| Plain, the first time | 3.5 to 4.5 | 3.5 to 3.9 | 2.6 to 3.7 |
| Plain, from the cache | 0.86 to 1.13 | 0.87 to 0.97 | 0.71 to 1.07 |
| zstd, left compressed (172 MB) | 0.12 to 0.17 | 0.09 to 0.13 | 0.11 to 0.14 |
| zstd, unpacked by `--compressed` | 0.64 to 0.76 | 0.50 to 0.72 | 0.52 to 0.75 |
