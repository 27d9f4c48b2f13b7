# What limits `pull`

The first three parts are from before release 0.3. [The later work](#the-later-work) follows them.

The aim was 1 GB/s of text on four cores, in any format. **It is missed.** The figures are for 513 MB of NDJSON, or the same rows as 312 MB of CSV, from a warm export node on a fifth core into a file on ext4.
Other jobs kept the 32-core guest at a load of 25 to 45. Builds were run alternately, five times each for plain text and three for the rest.

| Seconds | Release 0.1 | Before this work | Now | Text a second, now |
|---|--:|--:|--:|--:|
| NDJSON | 0.52 to 0.64 | 0.63 to 0.74 | 0.70 to 0.75 | 0.7 GB |
| CSV | 0.37 to 0.51 | 0.51 to 0.58 | 0.52 to 0.56 | 0.6 GB |
| NDJSON in zstd | | 3.3 | 2.4 to 2.5 | 0.2 GB |
| [Parquet](parquet.md) | | 5.7 to 6.4 | 1.7 to 1.8 | 0.3 GB |

The code for plain text did not change, so its two columns show the noise. Release 0.1 is quicker over loopback, since it computes neither the digests nor SHA-256. It takes twice the bytes from the link.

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

| | Release 0.1, 3 nodes | Now, 3 nodes | Now, with an export node |
|---|--:|--:|--:|
| Plain, the first time | 3.5 to 4.5 | 3.5 to 3.9 | 2.6 to 3.7 |
| Plain, from the cache | 0.86 to 1.13 | 0.87 to 0.97 | 0.71 to 1.07 |
| zstd, left compressed (172 MB) | 0.12 to 0.17 | 0.09 to 0.13 | 0.11 to 0.14 |
| zstd, unpacked by `--compressed` | 0.64 to 0.76 | 0.50 to 0.72 | 0.52 to 0.75 |

## The later work

The aims were 2 GB/s on eight cores, or 1.6 with the SHA-256; 2.2 CPU seconds a GB to NDJSON, and 4 to `.zst`; and 8 s for the night of forty partners on one machine.
`3d4643c` and `232ac99` ran alternately on an idle AMD EPYC guest, six pulls each, of a warm ledger of 770 MB. Figures are for a GB of NDJSON, and give the range.

| Output | Before: GB/s | CPU s | After: GB/s | CPU s |
|---|--:|--:|--:|--:|
| A file of NDJSON | 0.5 to 1.1 | 3.3 to 3.8 | 1.1 | 3.1 to 3.3 |
| The same with `--no-sha256` | | | 1.3 to 1.6 | 2.2 to 2.8 |
| `/dev/null` | 1.1 to 1.2 | 3.1 to 3.5 | 1.2 to 1.3 | 2.8 to 3.2 |
| The same with `--no-sha256` | | | 1.9 to 2.7 | 1.9 to 2.5 |
| `.zst` | 0.5 to 0.6 | 11.9 to 13.7 | 0.9 to 1.1 | 3.4 to 4.1 |
| `.zst`, compressed by `pull`, as on a slow link | | | 0.7 to 0.9 | 8.1 to 9.9 |

**Only the aims for `.zst` and for the speed without SHA-256 or a disk are met.** The night, with short baselines, took 11.9, 12.1 and 12.0 s against 16.0, 12.9 and 12.7.
Its partners spent 2.0 s on a GB, against 2.2 to 2.9, and 8 s would need 1.3. Two single runs of a smaller night on a busy Xeon had given 2.9 and 1.5, which misled us: most of that was probably the neighbours' load.

### The hash

Hashing now has a goroutine to itself, and storing follows up to three pieces behind. By itself that took a GB into `/dev/null` from 0.91 to 0.83 s on the Xeon, where SHA-256 alone takes 0.75.
We could have computed it only for `--json`. But it is also what `verify --export` relies on once the export has ended, so leaving it out is a flag.
`O_DIRECT` was not built: `dd` wrote 0.9 and 1.1 GB/s with it, and 1.4 and 1.2 without.

### zstd

| Option | Outcome |
|---|---|
| The fastest level | Kept. It saves about 30% of the CPU, for files that are 1 to 5% longer. |
| Check and keep the nodes' frames | Kept, while answers arrive faster than the cores could compress. The wire carries twice as much, files are 7 to 20% longer, and nodes render a second form of each piece. |
| An encoder of our own that knows the rows' structure | Not built. It would serve every link, but we put it at 4.5 s a GB, and it would do badly on prose. |

The nodes' frames nearly cost a promise. A run that has been taken over, on a mount without locks, may go on writing, which was harmless because all runs wrote the same bytes.
Those frames differ between answers. So a run keeps them only while it is sure to be the file's only writer, and one that is not sure goes on with a copy (`solewriter.go`).
Skipping the old run's part of the file with a skippable frame does not work, because that frame's header would lie where the old run writes.

### Decoding and checking

These are nanoseconds a row from `BenchmarkPiece`, the least of twelve on one core of the Xeon.

| | ledger | tickets | events |
|---|--:|--:|--:|
| Decoding NDJSON, before | 203 | 1,173 | 607 |
| Margins written once for a block, numbers put into arrays, tables for times and UUIDs, and words placed in one loop | 153 | 998 | 442 |
| Checking, before | 79 | 121 | 104 |
| The CRC's last bytes looked up independently | 72 | 123 | 99 |
| Both, with rows checked while they are in the cache | 215 | 1,060 | 521 |
| The same, escaping a vocabulary in place of each string | 217 | 871 | 528 |
| Both for CSV: before, and after all but the last step | 323, 260 | 1,464, 1,100 | 1,036, 689 |

So one idle core gains a quarter to a third, but a whole pull of the ledger on eight gains under a tenth. With all cores busy, a row costs about twice what it does here. We guess at shared cores and caches, and have not shown it.
No function has over a tenth of the profile.

Nothing was tuned to the shapes below. They are medians of three on the Xeon, at a load of over 100, in CPU seconds for a GB.

| | orders | features | articles |
|---|--:|--:|--:|
| NDJSON: before, after | 5.5, 4.2 | 5.9, 5.4 | 6.3, 4.3 |
| `.zst`: before, after | 15.7, 4.2 | 15.0, 4.2 (10.4 at worst) | 20.6, 4.6 |

### verify

Short zstd frames and Parquet's row groups are decoded on all cores, and each check of the text has its own. SHA-256 is computed only if it is compared or printed.
Parquet's values are printed directly, where they used to be printed, parsed and printed again. These are seconds for 513 MB on eight cores, medians of three.

| | NDJSON | `.zst` | Parquet |
|---|--:|--:|--:|
| By digests: before, after | 0.71, 0.22 | 2.07, 0.29 | 4.98, 0.62 |
| By SHA-256: before, after | 0.55, 0.44 | 1.66, 0.47 | 4.68, 0.75 |

A file of one long frame, as a stream or `zstd` makes, still has one core to decode it.

## The rules at cluster version 6

In a `.zst` file, a skippable frame gives the table's name and the text's length, by which `load` and `verify` refuse a file that was cut. On a fast link `pull` keeps the nodes' own frames, so two copies of the same text may differ as files.
