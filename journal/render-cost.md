# The cost of rendering

## The problem

The reference rush took 74 to 78 s, where the links would allow 39, and the export nodes' CPU was the limit. Each spent 0.87 of a core on rendering, or about 5 µs a row.
With one export node of four killed, the night took 56 to 66% longer, against a target of 40%. And a night with both formats did all of the rendering twice.

Every figure here is from four cores of a 32-core guest that other jobs kept at a load of about 30. The same code ran up to twice as fast when they paused.
So only ratios between alternating runs mean much. Bytes repeat exactly.

## The roofline

These are the shares of two export nodes' CPU during one `pull` of 4 million rows of 256 bytes, from `perf`. The scan is the same code in both builds, so it serves as the unit.

| | `56fc634`, % | In scans | After `eddcff4`, % | In scans |
|---|--:|--:|--:|--:|
| Scanning the store | 9 | 1 | 21 | 1 |
| Text, CRC-32, hash and index, which the totals and the digest need | 9 | 1 | 18 | 0.9 |
| Splitting rows into columns | 4 | 0.4 | 5 | 0.2 |
| Packing the columns | 62 | 6.9 | 30 | 1.5 |
| Compressing a sample of the text | 3 | 0.3 | 3 | 0.2 |
| All the rest: peers, the cache's files and sending | 13 | 1.4 | 21 | 1 |
| Together | | 11 | | 4.8 |

Without any packing a row would still cost about 3 scans, so the node could gain 3.7 times at most. It gained 2.3: the nodes' CPU for a row went from 6.1 and 5.8 µs to 2.8 and 2.5, in two alternating pairs.
The profile is now flat, and no function has 5% of it.

## Packing

A third of the old profile was zstd, and on the ledger nearly all of that was thrown away.

| Option | Outcome |
|---|---|
| Remember which encoding won for each column, and try the others now and then | Not built. A piece's frames would depend on what its node had rendered before. A client whose download moves to another node would then find another tag, and begin the piece again. |
| Judge from the piece itself, with tests that cost far less than a trial | Kept (`eddcff4`). The same rows still give the same block, and the format did not change. |
| Leave out the text, and check the totals some other way | Not built. It is a sixth of the cost, and it is the only check of a scan against the write path. |
| Keep a piece on its observer's node, and save the transfer to its home | Not built. The transfer is about 3% of the nodes' CPU in one `pull`, and forty partners share it. |

The changes were measured together. The shares are those of the old profile, and of the new one scaled to it.

| Change | Before | After |
|---|--:|--:|
| zstd is not tried on a column if its pairs of words seldom repeat and words beat Huffman codes, or on a plane if a sample has few repeats. | 34% | 3% |
| Words are found from a bitmap of letters, eight bytes at a time, and numbered as two registers. | 10% | 3% |
| Vocabularies are sorted by radix. | 6% | 2% |

The encoder alone, before and after, on pieces of up to 4 MiB. Each time is the median of three alternating runs, which were up to 73% from it. The step is the longest stretch between two calls to the pacer.

| Table | Bytes a row | ns a row | Longest step, ms |
|---|--:|--:|--:|
| Ledger, 256 bytes | 39.00, 39.00 | 2,640, **890** | 2.7, 0.7 |
| Ledger, 1,667 bytes | 332.8, 332.8 | 16,100, **8,300** | 2.0, 0.7 |
| Orders | 9.20, 9.20 | 1,940, **1,140** | 5.0, 1.4 |
| Three random floats and a time | 20.82, 20.82 | 330, **180** | 0.8, 0.3 |
| 200 columns, nine tenths null | 76.77, 76.77 | 30,200, 24,400 | 0.1, 0.4 |
| Random bytes in base64 | 150.1, 150.1 | 880, 1,170 | 3.2, 1.5 |
| Debian's index of packages | 99.46, 99.78 | 16,700, 12,700 | 1.6, 1.4 |
| Lines of Go's package `net` | 7.38, 7.38 | 2,930, 2,220 | 4.5, 1.6 |
| *A listing of `/usr`* | 6.66, 6.64 | 2,420, 1,190 | 2.3, 0.8 |
| *dpkg's log* | 5.61, 5.61 | 1,770, 1,040 | 1.5, 0.8 |
| *Paragraphs of Perl's library and of licences* | 49.57, 49.49 | 4,910, 3,230 | 3.8, 1.2 |
| *Packages' names and titles* | 14.98, 15.00 | 1,940, 2,250 | 3.0, 1.2 |

We did not look at the tables in italics until the encoder was finished. **The ledger gains the most.** Real text has phrases, so zstd wins there and has to run,
and such tables gain between nothing and two times.

- Our first rule skipped plain offsets whenever differences had a third of their bits. That made the sparse table 5% longer. The second, six bits fewer, made a table of edge cases 2% longer.
  Differences are now taken without a trial only if neighbours are far nearer to each other than to distant values.
- zstd now gets 32 KiB at a time, where it had 64, which shortens the longest step.
- Skipping the vocabulary where phrases are common would save real tables some more. It was left, because on Debian's packages words come within 1 to 8% of zstd in four columns, and might win on other prose.

## Real text

`tickets` still cost twice as much as the ledger, and a third of its profile was zstd, run over whole columns that words had already beaten.
We tuned on `ledger`, `tickets` and `events`, and checked each rule against nine real texts, at 100 and 900 KB: Go source and its lists of APIs, Newton's *Opticks*, this journal, Perl modules, licences, and dpkg's status, log and lists of files.

| When zstd is left out | Outcome |
|---|---|
| Words took under 27 bits for each new pair of words | Kept. zstd spent 23 to 47 bits on each, and won only where words took 28 or more. |
| It is stopped once its last step's rate would lose | No. Real text is uneven, and the licences came out 15% longer. |
| Its bytes for each new pair in the first 32 KiB, times all new pairs, come to seven eighths of the words or more | No. Nine of the texts were longer, by up to half. |
| The same, at sixteen fifteenths | Kept. None is longer. |

The first rule made sorted URLs a third longer, since zstd gets those without their shared prefixes. So it is never left out where neighbours share half of their bytes. The older rule had that fault too, and Go's lists of APIs now take 33 KB, not 72.

| Bytes as words, against punctuation that goes with the word before it | Real prose | `tickets`' body | `events`' JSON | The ledger's memo |
|---|--:|--:|--:|--:|
| Punctuation by itself, and a space with the word after it | -2 to +5% | -4% | +3% | +14% |
| Punctuation by itself, and a space with the word before it | +1 to +4% | +1% | +4% | +3% |
| **Both with the word after them** | -3 to -5% | -6% | -9% | +15% |

So a sample is cut in the old way and in the last, and the one with fewer distinct words is used. The decoder never knew where words are cut, so the format is the same.
A row of `tickets` went from 126.8 to 120.9 bytes, and one of `events` from 87.6 to 85.4. The ledger's 39.5 did not change: all but about 4 of them are the entropy of its made-up values, and the rest is mostly the vocabulary that each piece repeats.

The encoder alone, at its best of 25 runs, went from 9.6 to between 5.2 and 6.0 s a GB on `tickets`, and from 7.9 to between 4.5 and 5.5 on `events`. On the ledger it stayed at 2.3 to 2.5.
Three smaller changes were measured only together with these: a piece's text is no longer kept while it is rendered, escapes are found eight bytes at a time, and planes that look random get no Huffman table.
The ledger's profile is flat, with 18% in the scan, 26% in text, hashes and splitting into columns, and 41% in packing.

## Fewer passes over words

A piece of 2.5 MB of the ledger has some 200,000 words, and their indexes, as 64-bit integers, pushed the vocabulary out of the processor's cache. They now take 32 bits, and are renumbered as they are split into planes.
Only a sample of their pairs is counted, and words are listed twelve at a time, without a branch for each. The sizes of the blocks of the three tuned shapes did not change.

`BenchmarkSlicePiece` went from 6.1 to 5.2 s a GB for rows of 400 bytes, and from 6.8 to 5.7 for 1,667, in one run of each on a busy machine. As a multiple of the parts that did not change, the gains were 14% and 5%.
Without the narrower indexes, the other changes gained only about 3%.

## When an export node dies

We had guessed that too few voters were at work, and rendering further ahead had not helped. The cause is their total pace. A row was charged over 4 µs,
so the lost quarter of the reference table was about 55 s of a core, and sixteen voters may use 0.8 to 1.6 cores in all.

Four storage and four export nodes ran on four cores, with 6 million rows in 16 ranges, and light live traffic to keep the governors at work. One `pull` took the table, and an export node was killed after 2.5 s.
Every copy had the same SHA-256.

| Build | Seconds, in three alternating runs | What voters did |
|---|---|---|
| No node killed, with the new encoder | 10.4, 7.0, 8.5 | Nothing |
| `56fc634` | 30.3, 30.8, 28.0 | Rendered 360 to 400 MB, and sent 95 |
| The new encoder (`eddcff4`) | 20.0, 15.6, 12.8 | Rendered 340 to 360 MB, and sent 90 |
| Voters send stored rows, and the home renders them (`195b9be`; `f7750a3` in the last two runs) | **11.5, 10.4, 11.0** | Scanned and sent 170 to 180 MB |

Stored rows take twice the bytes on a voter's link, and we estimate a third of its CPU. A voter still makes the edits for another instant itself, and renders for a home that is a storage node.

The pieces that the dead node had rendered ahead are rendered again only when partners reach them. Starting the prefetch again when the homes change gave 11.1 and 12.1 s
on 77 ranges, against 12.6 and 11.9 without. That is no clear gain, so it was not kept. It might show on larger sections.

## One block for both formats

A block says nothing of the format, but the index, the digest, the frame's header and every patch do.

| Option | Outcome |
|---|---|
| One cache entry for both formats | Not built. It would need two indexes and two stacks of patches on one file, and would save only the block's 40 bytes a row of disk. |
| The second format copies the first one's block, and makes its own index from that block's text | Kept (`f7750a3`). A piece now has one home for all formats, and the formats take turns at it. |

With one NDJSON and one CSV `pull` of a snapshot at once, the export nodes used 6.1, 5.0 and 5.1 µs a row before, and 4.4, 3.7 and 3.6 after. One format alone took 2.5 to 3.1.
Parquet is made by the client from text, so it needs no form of its own.

The block is shared only within one instant, and only if it is the whole piece and has no patches. A storage node does not share it, because decoding is one step of several milliseconds. curl's text is still a rendering of its own.

## A test that failed under the race detector

`TestUnreadableRangeIsNeverSkipped` cut a node's patience to one second for a whole download. On a busy machine a sound piece took longer than that, and the node rightly gave up after a right prefix,
which was shorter than the test wanted. It failed twice in two runs under load. Since `c5a6416` it cuts the patience only once the sound pieces have arrived. The detector found no race.

## What is left

On the reference cluster about 2 of an export node's 4 cores went to sending, the kernel and the tunnels, which depend on the bytes. So we expect these changes to bring the rush to about 55 to 60 s, and not to 39.
Sending is already `sendfile`, and its profile has no large part of our own.
