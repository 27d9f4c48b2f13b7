# A saturated export tier

## The problem

In [the settlement night on machines](where-the-time-goes.md#the-settlement-night-on-machines), `211259dd` and `24b74edf` finished none of 16 whole copies, where release 0.5 finished 8. They delivered 3.5 and 6.3 GB, against 21.7.
A tier with too much to do should take longer in proportion. This one all but stopped: for a minute of the first night, eight partners together got 1 to 3 MB/s, from three nodes that had little else to do for them.

## What the nights' records show

| Finding | The evidence |
|---|---|
| **Scans stood in a convoy on a lock.** | In the dumps of the goroutines, the holders of a node's three slots were mostly waiting for a shard of Pebble's block cache, among 20 to 50 goroutines that applied entries. Those were bounded for each source, so up to 96 ran on four cores. In one profile exports had 0.05 of a core, and the machine was a quarter idle. |
| **Waiting cost CPU.** | Up to 913 requests of peers waited at one node, and each was told so every 150 ms. That took 11 to 12% of the program's CPU, and 5,000 to 8,000 packets a second went through the tunnel. |
| **Requests outlived their clients.** | A node went on waiting for a piece's home after its client had left, in a buffer. On one node, 135 of the 160 buffers were held by work whose client had gone. |
| **Storage nodes relayed pieces.** | More requests waited at a home than the other export nodes had buffers. A client that lost a home chose among all nodes, of which four in five were storage nodes. |
| **Busy observers helped each other.** | A request turned to the other observer if the asker had few or only young requests there. Ranks make that true of a saturated node too, since the urgent ones pass at once. |
| **One core built the standing copies,** while the machine was 70% idle. | A node built one file at a time for each three slots. The disks were tight, so it packed columns, at about 30 s a GB. |

### Wrong guesses

- **That the repeated work was the main cause.** Turning and the returning node repeated about two fifths of the sorting by those counts, which cannot explain a hundredth of the speed. The convoy can. Profiles of the CPU do not show it, and dumps of the goroutines do.
- **That slices outranked the whole copies.** They do, but the whole copies were slowest after nearly all slices had finished.
- **That the many small reads waited for the disk.** The nodes read 3 to 46 MB/s, in about 150 reads a second.
- **That three storage nodes would show it on one machine.** Two such nights ran to their ends in 42 s. It took nine sources, nearly uniform keys and a small cache.

## The changes

| Change | What it gains alone |
|---|---|
| One bound on applying for the whole node (`0cb88460`) | It ends the collapse: see below. |
| An observer is asked for help only if the request would be the next to get a core there. It says so itself, four times a second while anyone wants to know. At most two requests for each slot are put to both observers at once. | In a test, a busy observer begins no batch for twenty waiting slices. On machines the two survivors turned 1,014 times in 90 s, where they had turned 1,242 times in 50 s. |
| An observer that has started since an instant is not its sections' home, unless the other has too. It helps only a home that is marked as slow. | In tests it scans nothing, where it scanned the table. Without the second rule it still scanned its whole share, since it is idle when it returns. |
| A request that has waited 1.5 s is told so every 1.5 s. | From 11 or 12% of the CPU to under 1%, on machines. A peer that falls silent towards one node only is then left after 4 s, and not 1. |
| A section's home gets those 4 s from the start, while the cluster lists it as up, and a piece's request that finds it silent for a second does not move its sections. | In a test, the other observer scans nothing, where it scanned the table. On starved cores, one such second had sent hundreds of waiting requests elsewhere. |
| A node stops waiting for a home once its client has left, unless the answer has begun. | The home's work goes on, so only a buffer is freed. |
| The client asks the export's listed nodes before any other. | On machines at most 101 requests waited for a home's buffers, where up to 792 had. The change above shares in that. |
| An idle node builds on all of its slots. | On machines every copy was complete before the load began, where a third of the files had been missing 55 s later. |
| A node with few cores has longer files, of up to 256 MiB, in the memory of the builders that it has no cores for. | A node of four cores has a third as many files for each slice to read. One pair of small nights, with only a few files either way, showed no clear gain. |
| The files stay open while there are exports. | Opening and closing them was a tenth of the work on slices' rows. |
| Slices share a section's list of batches, and homes are chosen without copying the list of nodes for each section. | They were 7% of that work, and 2% of all CPU. |
| Downloads that only wait are not asked how much they have sent, and work without a client looks only at new views. | About 2% of all CPU. |
| A node lists a section's pieces from its own observer, and an answer waits up to 0.5 s for further sections to be sorted. | See [many ranges](#many-ranges). |

Where the last column gives a share, that is what the profiles on machines had for the code that was removed.

| Not built | Why |
|---|---|
| Measuring all waiting slices in one pass over a file | It would save about half of the measuring, or 2 s of that night. Longer files should save as much, and help the reading of rows too. |
| Leaving a measurement with its leader when another node returns | Nodes would have to agree on who has restarted, and where they did not, nobody would lead. The homes remember their answers, so the new leader repeats little. |
| Leaving a whole copy's cached pieces with the survivors | Only partners who are behind the others need them again. |

## On machines

`24873e80` has the bound on applying, and the first forms of the rules on help, restarts, waiting, the client and building. It ran the same night once, on other and noisier machines: five storage nodes lost 30 to 59% of their CPU.
It does not yet have observers that adopt effects, so following the writes still took three tenths of the export nodes' CPU.

| | `211259dd` | Release 0.5 | `24b74edf` | `24873e80` |
|---|--:|--:|--:|--:|
| Slices finished within 300 s, of 1,184 | 1,171 | 1,183 | 848 | **1,184** |
| Whole copies, of 16 | 0 | 8 | 0 | **16** |
| The median wait for a copy, s | 85 | 208 | 176 | **66** |
| The longest | Never | Never | Never | **262** |
| Partners in time | 0 | 0 | 0 | 0 |

The slices were sized after 19 to 45 s. Until then the nodes mostly measured, and that was mostly the cost of over 500,000 small reads, of about 120 µs each: every slice reads every file, once for its size and once for its rows.
The later changes are aimed at that: with them and with adopted effects, `6544645d` had all but two sized within 8.4 s, and 386 of 600 partners in time. The cleanup of `24873e80` failed again, at 62 s. The caches were empty after 10 s, and the rest was history, which we infer was on observers that lagged by 84 s.

In the night of `6544645d` the survivors were 7 to 12% idle while slices lasted, and their program had 2.1 to 2.5 of the four cores. So the larger slices waited for cores, behind the smaller ones. Two things are still unexplained or open.

- **The survivors sorted about 2.6 GB from scans after the kill.** Our guess was that files of the standing copy were missing for want of disk. [It was wrong](last-settlement.md#the-scans-after-the-kill).
- **The node that returned never caught up.** It was past the voters' recorded effects, applied commands on half of its cores, and had observers seeded again after 250 s. We infer that its history is what failed the cleanup, at 69 s.

## On one machine

Three export nodes shared two cores, and took themselves for four each. Nine storage nodes had 1.4 GB in 144 ranges, and a zone was killed for 15 s. A third of the standing copies' files were deleted as the night began.

    tidemark bench --dev 9 --export-nodes 3 --zones 3 --settlement --rows 3600000 --ranges 72 --partners 300 --slices 296 --writes 12000 --skew 0.5 --reads 500 \
        --memory-bytes 32MiB --export-procs 4 --node-procs 1 --storage-cpus 6-9 --export-cpus 10-11 --load-cpus 12 --partner-cpus 12-13 \
        --slack 20s --drop-every 45s --give-up-after 90s --kill-zone 1 --kill-after 5s --kill-for 15s

The export nodes' folders were on another file system than the storage nodes'. **Each line is one run, on a machine whose load was 30 to 200,** so the counts mean more than the times. Sorting once would be about 490 MB.

| Build | Partners | Longest wait, s | Median | In time | MB sorted | Turns | Export nodes' CPU, s |
|---|--:|--:|--:|--:|--:|--:|--:|
| `fa28ea1f` | 300 | Never: under 2 MB/s for most of the last 40 s | | | 507 | 419 | 183 |
| With the bound on applying alone | 300 | About 44 | | | 494 | 390 | 95 |
| `24873e80` | 300 | About 55 | | | 390 | 224 | 117 |
| With adopted effects, and none of the other changes here | 600 | 84; never | 43; 22 | 0; 181 | 1,520; 1,486 | 1,302; 818 | 159; 157 |
| `c9deba55` | 600 | 60 | 24 | 208 | 772 | 118 | 114 |
| `aa618ff8` | 600 | 73 | 33 | 148 | 1,273 | 142 | 141 |
| `9398ebad` | 600 | 69 | 38 | 0 | 819 | 203 | 128 |

So the bound on applying is what ends the collapse, and with 300 partners the other changes showed no gain. With 600 they cut the turns to about a sixth, and the sorting by a sixth to a half, and every night ended.
The run of `aa618ff8` showed the false suspicions, and that of `9398ebad` the help from the node that returned. The number in time follows the machine's load, and shows nothing.

## Three seeds

The seeds of [the one-machine night](passing-the-night.md#three-seeds) are 9311, 9312 and 9313, with its command unchanged. They were named here before they were run.
`fa28ea1f` and `10c0e650` ran each once, in turn, on a guest of 32 cores that ran nothing else. The later build has other changes too, above all to observers and to the live path.

| Seed | Build | Waited for the host, CPU seconds | In time, of 200 | Longest wait, s | Slices sized: first, half, last, s | `commits` |
|--:|---|--:|--:|--:|---|---|
| 9311 | `fa28ea1f` | 1,567 | No report within 330 s | | | |
| 9311 | `10c0e650` | 456 | **146** | 47.8 | 4.0, 5.5, 7.2 | **Failed** |
| 9312 | `fa28ea1f` | 128 | 194 | 40.3 | 3.4, 3.8, 4.5 | Passed |
| 9312 | `10c0e650` | 30 | **200** | 36.6 | 2.1, 2.5, 3.0 | Passed |
| 9313 | `fa28ea1f` | 5 | 200 | 35.9 | 2.4, 2.6, 3.4 | Passed |
| 9313 | `10c0e650` | 2 | **200** | 33.3 | 1.8, 2.3, 3.0 | Passed |

**Two seeds of three had every partner in time, so the target is missed.** In the first, the host took 18% of the storage nodes' cores in the night, and the baseline's median write already took 2.2 s. It was not repeated.
The host grew quieter from run to run, which favours the later build. Only the last pair compares well, and there both builds had everyone in time.
Every copy was right, and no write was lost. No night passed as a whole: the quiet ones failed on lingering latency, in the 10 s after the cleanup.

Sizes count from the first request, so they include the snapshot, and the second over which partners begin. Counted from its own request, the last slice had its size after 2.4 s at best. **The target of 1 s is missed.**

## Many ranges

`BenchmarkScale` now takes export nodes, and sizes a slice after each pin. With 4,000 ranges of one row on 6 + 3 nodes and eight busy cores, a pin took 2.55 to 2.56 s, and sizing 0.55 to 0.62 s.
[Earlier builds](scale.md#pinning-and-sizing-64000-ranges) took 1.3 to 2.2 s for twice as many, on twice as many nodes, so that shows no gain for certain.

With the real night's rows in 64,000 ranges, 600 slices would read 600 times 256,000 files for their sizes. At 50 µs each that is 7,700 CPU seconds, so **5 s is out of reach of this design** below 1,500 cores.
An index with each tenant's runs, which the fold would correct once for all slices, is the way to try.

## What a gigabyte costs

The target is 4.7 CPU seconds for each GB of slices. **It is still missed by over two times, and no tuning of this design can meet it.**
These are the shares of `BenchmarkSlicePiece` for the ledger's rows of 400 bytes, which took 7.2 s a GB on a busy machine, and 11.1 for a small slice's piece of 500 KB.

| Step | Share | Could it go? |
|---|--:|---|
| Numbering words | 21% | Most of it, if the standing copy kept each row's words as numbers. |
| The rest of packing: vocabularies, Huffman codes and integers | 34% | Only for more bytes on the wire. |
| Splitting rows into columns, and making their text, checksums and index | 27% | It is the check against the write path. |
| Decoding the block again, to check the encoder | 16% | Half of it, if the totals were taken from the decoded text alone. But then a sum of CRCs would guard the encoder, where 128 bits do now, and two swapped cells would pass it about once in 10,000. |

Reading, filtering and moving the rows add 4 to 8 s a GB, the more the smaller the slices are. So with no packing at all, a GB would still cost over 7.
The way to the target remains sending the standing copy as it is stored, at [1.6](standing-copy.md#the-options), which shows old versions and needs a new client.

## What the standing copy makes needless

Nothing. Sorted batches still hold an instant's changed rows. Sorting whole sections serves changes, conditions that no grant has, and clusters without export nodes. Reading rows back from a batch serves clusters with one observer of each range.
