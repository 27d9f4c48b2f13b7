# A digest that sees what the checksum misses

## The problem

An export's checksum is the sum of its lines' CRC-32s. CRCs are linear, so two changes can cancel: ids 409899 and 482216 with
balances 481 and 807 have the same checksum as with 485 and 803, and a swap of two balances goes unseen about once in 9,200 times.
A sum also ignores order. `verify` said OK to both, and `pull` would have written either.

The checksum must stay, because it is known when the POST returns. Its replacement had to cost the POST and the write path
nothing, work on folders of format 1, and cover a patched piece whose text the server never assembles.

## Options

| Digest | Why it was or was not chosen |
|---|---|
| A sum of strong hashes, kept with the totals | It would be known at the POST. But it slows every write, old folders would need a scan, and it still ignores order. Not built. |
| SHA-256 of each piece's text | Stock tools could check it. But the home would have to unpack and patch each piece at each instant, which is what patches avoid. Not built. |
| SHA-256 of the stack as it is sent | It can be extended by each patch. But it says nothing of the final text, and would not carry over to columns. Not built. |
| A polynomial in the rows' hashes | It joins across pieces into one value for the file. That needs field arithmetic of our own, and the server still cannot know it without rendering everything. Not built. |
| A hash of the rows' hashes, which the index keeps | Chosen, in `a9d5c88`. An edit already patches the index, so the digest is one more pass over it. |

The hash is XXH3-128. With SHA-256 for each row, the client would pay about what it now pays for the file's own SHA-256 a second time.
The digest guards against accidents. It travels beside the bytes, so no hash would make it a defence against whoever can change both.

We planned an endpoint for digests, and did not need one. Any answer that lies within one piece has the digest in a header, so
`verify` asks each piece's home for one byte.

Once an export has ended, the cluster can make no digest. So `pull` leaves the SHA-256 of the text with its DELETE (`a328b2d`),
and `verify --export` uses that. An export that ended in any other way has only its checksum, and `verify` says so.

The digest is made from the same scan as the bytes. It covers everything from the renderer to the partner's file. A replica that holds
wrong rows is still caught only by the totals.

## What it costs

All of these ran on a 32-core guest whose load was between 20 and 85 from other jobs, so gaps under about 20% mean little.

| | `1dd3f3f` | With the digest |
|---|--:|--:|
| Rendering afresh, ns a row (`BenchmarkNextInstant`, four runs) | 2,470 to 2,660 | 2,370 to 2,970 |
| Patching 0.1% of the rows, ns a row of the table (two runs) | 130, 144 | 114, 179 |
| Patching 0.5% | 204, 217 | 230, 279 |
| `pull -o /dev/null` of 1.02 GB with `GOMAXPROCS=4`, seconds (six runs) | 0.67 to 0.91 | 0.97 to 1.15 |
| Its CPU seconds | 2.2 to 2.7 | 3.4 to 3.7 |
| `verify --export` of that file, seconds (one run) | 0.5 | 2.1 |

The digest by itself runs at 5.9 GB/s on one core (`BenchmarkOfPiece`). Most of the client's added time is the file's SHA-256, which is the
largest entry in its profile. That hash cannot be split between cores, so it limits `pull` to the speed of one core's SHA-256, and a processor
without SHA instructions will be slower than this one. The Go client's `Download` does not compute it.

We had overlooked the cache. A row's hash adds 16 bytes to the roughly 95 that a 256-byte row takes there, and two tests that depended
on the size of a cache file showed it. A 64-bit hash would halve that, and is worth weighing again if columns make the rest smaller.
