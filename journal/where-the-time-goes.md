# Where the main job's time goes

## The question

One machine cannot answer this, since its nodes share a disk and a page cache, and loopback has no price for a packet.
With 50 million rows of 1,667 bytes on 16 small nodes, how long is the night beside the least that the hardware could need? What do the machines do meanwhile, and why are the last ones last?

## The method

**This is a sixtieth of production's 5 TB.** The virtual machines have disks of 32 GB, so production's table would need over 600 of them.

There were 16 storage and 6 export nodes of 4 cores, with one observer of each range. Each storage node had 5 GB of memory, page cache included, for 15 GB of rows. Six machines sent the live load, and ten of 6 cores ran the 40 partners.
The network runs through tunnels in user space, on the machines' own cores, and the hosts took up to 63% of some machine's CPU. Speeds vary between machines by a factor of two or more.

    tidemark bench --rows 50000000 --width 1667 --writes 37500 --reads 32000 --warmup 60s --baseline 120s --after 60s \
        --seed 6301 --worker I/16 --load-workers 6 --coordinator HOST:7300

Every machine recorded `/proc/stat`, its processes' CPU, `/proc/pressure`, `/proc/diskstats` and `/proc/net/dev` each second. The export nodes also gave CPU profiles and dumps of their goroutines.

## The night of `3411b207`

It is one run. All 40 copies and 23 million reads were right, through 400 dropped links, and no acknowledged write was lost. **It failed the gate `commits`:** a tenth of the transactions were refused, and they were in the baselines too.

| | Seconds | How it was counted |
|---|--:|---|
| The longest wait | **480** | A copy is 83 GB of text, and 16.7 GB on the wire. |
| The limit | **179** | 668 GB at 3.73 GB/s, which is what the six export nodes sent to the ten partners' machines over 120 bare TCP connections, with nothing else running. |
| The night over the limit | 2.7 times | The disks read 2 to 4 GB/s each, so they are no limit. |

| Phase, in seconds from the request | Half of the partners | 90% | The last | The tail |
|---|--:|--:|--:|--:|
| The instant is pinned, and the export exists | 2.2 | 2.7 | 2.8 | 0.1 |
| The first byte has come | 3.9 | 5.1 | 5.9 | 0.8 |
| The copy is verified | 463 | 468 | 480 | 12 |
| The cleanup has ended, after the last copy | | | 3.5 | |

| A live request, ms | Median before the night | Its slowest 1% | Median in the night | Its slowest 1% |
|---|--:|--:|--:|--:|
| Point read | 16 | 227 | 28 | 313 |
| Transaction | 115 | Refused | 266 | Refused |

| Share of the cores' time until 90% had finished | Export nodes | The slowest of them | Storage nodes | Partners |
|---|--:|--:|--:|--:|
| Computing, in the program | 24% | 28% | 29% | 15% |
| The program's system calls, which send, receive and read files | 13% | 17% | 13% | 4% |
| Sending and receiving, in the tunnel and the kernel | 17% | 16% | 17% | 11% |
| Idle while the disk is awaited | 1% | 1% | 2% | 0% |
| Waiting for the host, which had taken the core | 18% | 28% | 17% | 15% |
| Idle, waiting for other machines | 27% | 10% | 23% | 55% |

An export node sent 263 MB/s, and read 11 MB/s from its disk. Of its program's CPU, rendering took 27%, following the live writes 25%, and answering downloads 17%.
A storage node wrote 9 MB/s, log included, and read 17 MB/s in 1,500 reads a second. Reading the old row for a write took 18% of its program's CPU.

### Why the last ones were last

- **Thirty-two partners finished within the same second,** so the night was a convoy. In all three dumps of the goroutines, the slowest export node had a queue of scans, and in two of them no other node had one. The others' prefetches were waiting for their peers' answers.
  That node still sent more than any other, so the work that only it could do had a quarter of its program's CPU.
- **The tail was a slow machine.** The last four partners shared one whose host took half of its CPU.
- **The refused writes came with slow machines too.** Four storage nodes lost 38 to 61% of their CPU. They gave up their leaderships, but kept their replicas, and two of them were in the same 38 ranges.
  Our guess is that those ranges had no majority that kept up, and that their locks spread the delay. [That was so](slow-machines.md#ranges-whose-majority-is-slow), at least in part. The marks for slowness also flapped: 23 were set and 22 lifted in 18 minutes.

## A node whose scans are behind sends nothing

The machines mostly waited, so we changed how they share the work. Only a range's observers can scan it, but any node can send a piece.

| Option | Why, or why not |
|---|---|
| The client's second choice, which it has had all along | It goes by how long pieces take. A piece that waits for a slow observer is slow at every node, so the client cannot see which one to spare. |
| Homes weighted by the meta group | Every change of a weight moves cached pieces, and the figures are seconds old. |
| A header that tells clients of a node's queue | Only new clients would act on it. |
| **A list of pieces names another sender for the pieces of a node that is behind** | Chosen. Each node already knows how many scans it awaits from each other, so no message is new, and no client changes. The home stays, and sends the piece once. |

A node is behind if at least two scans have been awaited from it over the last 3 s, in the mean, and twice as many as from the mean of the others. It sends again once it has caught up, so the rule finds the share by itself.

The builds took turns on the same machines, under the same live load. In each run the export nodes restarted, and 40 `pull` commands took a new snapshot for a minute. The figures are of its last 50 s.
These runs cover only the table's first 6 to 20 GB, which the page caches may have held.

| | Without the rule | With it |
|---|--:|--:|
| GB/s to the partners; the limit is 3.73 | 1.54, 0.75, 1.35 | **2.53, 2.64, 2.54** |
| Export nodes' idle time | 31%, 48%, 42% | 12%, 11%, 12% |
| MB/s that the node with the most to compute sent | 282, 137, 260 | 172, 185, 72 |
| MB/s that the others sent, at most | 309, 141, 262 | 709, 710, 663 |

We had reckoned on a gain of 1.4 times, from the idle time alone. It was 1.9 in the medians, since a slow node is slow at sending too, and now sends least.

## What stands in the way

The export nodes are now busy for nearly nine tenths of the time, at 68% of the limit. Their programs compute for 31 to 33% of it, which the limit leaves out: rendering costs about 11 CPU seconds for each GB of this table, over half of it in packing strings.
Beyond that only fewer bytes help, as on [the second night](second-night.md).

## The settlement night on machines

On one machine this night's nodes share cores and a disk. On 12 + 3 separate machines, with a zone killed, how many of 600 partners are in time, beside release 0.5 on the same machines, and where does their time go?
