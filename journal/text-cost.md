# Making and checking text with less work

## The problem

The reference night on one machine took 11 s against a target of 8, because forty partners on six cores spent 1.7 s of CPU on each GB. A cold piece cost an export node about 8 s a GB, against a target of 4.
[Two](render-cost.md) [earlier](pull-speed.md) attempts had left flat profiles. This was the partners':

| Share of the partners' CPU | % |
|---|--:|
| Decoding columns and making lines | 51 |
| Of that, copying printed cells into their lines | 13 |
| A CRC-32 and an XXH3-128 of each row | 17 |
| The benchmark's own digest, which we left alone | 15 |
| The kernel and the runtime | 15 |

Unless a figure says otherwise, it is from a Xeon guest that other jobs kept busy. Times a row are from `BenchmarkPiece`, and are the least of 12 to 20 runs of two builds side by side.

## One hash in place of two for each row

| Option | Outcome |
|---|---|
| Hash the frames | Not built. Nothing would check the encoder or the decoder. |
| Hash the text, and trust the node to have compared it with the totals | Not built. The client would no longer check anything against the write path. |
| **Hash the text and then its checksum** | Kept (`4aa0795`). The renderer hashes the checksum that it computed, and the client the one from the totals. Equal hashes mean the same text, and that this text has the totals' checksum. |
| Let the node decode a patched piece once, to give that a hash too | Not built. In a staggered night each instant has one partner, so it would only move the work to the node. |

Checking fell from 0.28 to about 0.05 s a GB, and costs the node 0.08 more. Patched pieces, those that two ranges rendered, and those made with `--base` are still checked row by row.
The node still hashes each row, for patches, `verify` and released clients. Our first table of a batch had both hashes, and a test of its length failed. It now has one or the other.

## Lines, a column at a time

Each column used to print its cells apart, and a loop over rows then copied 64 bytes for each cell. Now each line has a stretch of a small sheet, each column writes straight to the lines' ends,
and whole lines are copied out.

| ns a row, to NDJSON | ledger | tickets | events | Decimals and URLs | 200 sparse columns |
|---|--:|--:|--:|--:|--:|
| Before, and with the sheet alone | 151, 129 | 758, 674 | 430, 389 | 161, 134 | 3,100, 2,460 |
| Before, and with short repeated cells printed once and digits from a table as well | 160, 123 | 871, 723 | 446, 409 | 176, 115 | 3,350, 2,620 |
| On the node, with splitting rows into columns: a row at a time, and on the sheet | 216, 158 | 740, 722 | 415, 321 | 259, 234 | 3,490, 2,930 |

**We had counted instructions, and expected half.** The compiler's loops are about twice as long as we reckoned, and copying the lines out to memory takes 16 ns whatever is done before it.
We also suspected that the host forbids loads to pass earlier stores, and a small test showed that it does not.

In a night of forty partners on four cores, the hash and the sheet together took the partners from 1.83, 1.76 and 1.78 s a GB to 1.11, 1.17 and 1.17, in alternating runs. Under `perf` they went from 1.69 to 1.36.

## The encoder

| ns a row | ledger | tickets | events | Decimals and URLs | 200 sparse columns |
|---|--:|--:|--:|--:|--:|
| Before | 565 | 3,620 | 1,940 | 775 | 18,200 |
| Known words found without branches, planes split by transposing, and a better test for repeats; measured only together | 473 | 3,250 | 1,720 | 742 | 18,600 |
| No trial on a short run that looks random | 462 | 3,140 | 1,740 | 740 | 17,000 |

The old test looked for repeats of at most eight bytes, and a plane of three values has those by chance, so zstd was tried and lost. Those tables and nine real texts took no more bytes. Of the tables that we never tune on,
`orders` took 0.03% more and `articles` 0.01% fewer. Reading varints without a loop gained nothing, and was not kept.

**The target of 4 s a GB for a cold piece is out of this design's reach.** Of the ledger's 8.1, the store's scan took 1.4, the cache, sending and the runtime 1.2, and the rows' hashes and index 0.8.
That leaves 0.6 for the text and the packing, which took 4.7. The text cannot be left out, since the totals are of it.

## Longer pieces

A load filled each segment to a half, as a split does. A piece repeats its vocabulary, which is a tenth of the ledger's bytes, and nearly all the rest is the entropy of its values.
Loads and restores now fill segments to seven eighths, and a copy went from 61.3 to 59.4 MB. The price is that a segment is first halved once it has grown by a seventh.
A table that grows by inserts in key order still has half-full segments, and gains nothing.

## The wait for the instant

The rush's requests come over one second, and its instant is pinned 150 ms after the last. Pinning at the first request would give the others a second instant, whose pieces are patched, longer and checked row by row.
We left that as it is.

## Where it stands

`3d4643c` and `0fec448` took turns on a 32-core AMD EPYC guest that ran nothing else. The baselines lasted 6 s, which is too short to judge the latency gates.
The reference night had [the usual cores](one-machine.md#quicker-reads-and-pulls). The production night gave its 64 storage nodes 20 cores, its 4 export nodes 4, and its partners 6.

| | `3d4643c` | `0fec448` | Target |
|---|---|---|--:|
| Reference night: longest wait, s | 12.1 | 8.7, 8.4, 9.3 | 8 |
| Its partners' CPU, s a GB | 2.03 | 1.33, 1.30, 1.47 | 1.2 |
| Its MB a copy | 123 | 119 | |
| Its read p99, ms: baseline and night | 3.3 and 3.5 | 2.1 and 2.3; 1.9 and 2.0; 1.9 and **81** | |
| Production night: longest wait, s | 7.5, 4.0 | 3.9, 3.8, 3.8 | |
| Its read p99 | 14 and **119**; 15 and 25 | 11 and 7.0; 6.9 and **27**; 6.0 and 6.0 | |
| `pull` of the ledger to a file, with TLS: CPU s a GB | | 2.28, 2.27, 2.23 | 2.2 |
| Into `/dev/null`, GB/s | | 1.39, 1.40, 1.37 | 1.6 |
| The same with `--no-sha256` | | 2.9, 3.1, 2.8 | 2 |
| The export node's s a GB: a cold piece of the ledger | | 5.2, 6.1, 5.8 | 4 |
| Of `orders`, `features` and `articles`, once each | | 11.2, 7.5, 10.3 | 11 |
| A warm piece of the ledger, with TLS | | 0.25, 0.26, 0.26 | 0.15 |

The host took CPU from the guest in the nights with 119 and 81 ms, but not in the one with 27, which we cannot explain. Every copy was right.

Much of the fall in the cold figures is this machine. On the Xeon, in one pair, these changes took the ledger from 7.9 to 7.1, `orders` from 15.3 to 14.3 and `features` from 12.8 to 10.9, and left `tickets` at 10.7 and `articles` at 14.5.
Nothing was done for warm pieces. Encrypting, reading the file and writing the socket take 0.12 s a GB, and the rest is requests, the scheduler and the node's other work.

The production night had once taken 6.3 s against release 0.3's 4.8. We could not repeat that, so its cause is not known. Export nodes have since [stopped holding back their rendering](settlement-night.md) for other nodes' slow syncs, which may have been it.
With no cores set aside, the governor's CPU limit binds, and that night took `3d4643c` 24 to 27 s and `4aa0795` 14 to 16.
