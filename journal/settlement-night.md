# Measuring the settlement night

## The problem

The reference night has 40 equal partners, on links with no delay, and one number: the longest wait. With a few whole copies and hundreds of slices, that number is set by the whole copies' links.
A partner with a megabyte could wait as long as one with 8 GB, and nothing would show it. Nor could the bench lose a zone.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| What is a slice? | One value of a column that is spread through the table, with Zipf's sizes. | A list of equal tenants, since 592 slices of 1,000 tenants leave no room for skew. A span of keys is the easy case, and `--key-shape composite` still gives it. |
| How is it checked? | In the one replay, which digests each block once more for each slice. | Against a whole export, which would trust the server. |
| What does a link allow? | A third of the text, at the link's rate. That gives 43 s for a whole copy. | The bytes that were really sent, since a product that sent more would be given more time. |
| How is loss modelled? | By Mathis's bound on each connection. | Real loss needs privileges, and a namespace for each link. With none, one connection would fill a link of 240 ms, which is false. |
| When does every key serve again? | When a row of each range has been read and written, by requests that were sent after the fault. | The live load's failures, since its timeout is 10 s, and skewed keys may not touch a range in that time. |
| Is an orderly restart a fault? | No. No time is exempt, and no request may fail. | An exempt window for each of twelve restarts, which would leave most of the night unjudged. |

A partner asks for both tables at once, so that they are prepared together, and downloads one at a time.

## The first nights

Each is one run, with short baselines. The small ones have 160 MB, 6 + 3 nodes, 4 whole copies and 16 slices. No write was lost, no read was wrong, and every copy that finished was right.

| Night | Every key serves again | Longest preparing | Longest wait | Partners in time |
|---|--:|--:|--:|--:|
| Small | | 1.4 s | 14 s | 18 of 20 |
| Small, a zone killed | 0.7 s | 5.9 s | 18 s | 20 |
| Small, a zone cut off | 1.2 s | 6.2 s | 17 s | 20 |
| The same, with export nodes on the storage nodes' cores | 1.5 s | Over 60 s | Over 60 s | 4 |
| Full size on 32 cores, a zone killed | 2.3 s | Over 110 s | Over 110 s | 0 of 200 |

- Export nodes that shared cores were held to between 0.05 and 0.13 of a core.
- At full size the wire carried at most 46 MB/s, and 4 before the fault, where the whole copies' links take 750. The storage nodes used 14 of their 18 cores, and the export nodes 3 of their 6.
- That night's baseline is worthless: the bench filled its own two cores, and ran seconds behind. The live load needs more of them.

## What the full night waits for

We ran it again with 12 cores for storage, 10 for export nodes, 4 for the load and 6 for partners, and read every node's metrics as it went. It failed again: 24 of 400 copies at 100 s, which were the whole ones, with a median wait of 78 s on the near links.
Our first guess, that observers were missing or behind, was wrong. None was missing, and none lagged by a second.

| Seconds | Sorted, of about 5.6 GB | Rendered | From voters | The storage nodes' pace, in all |
|--:|--:|--:|--:|--:|
| 12, before the kill | 1.2 GB | 4.8 GB | 0 | 0.27 cores |
| 32, on the two survivors | 1.1 GB | 6.0 GB | 0.3 GB | 0.26 |
| 73 | 2.5 GB | 7.8 GB | 1.6 GB | 0.30 |

1. **Whole copies starved the sorting.** The export nodes' cores were full. Each of a sort's scans queued behind the dozens of pieces that twelve partners had asked for, and no slice can begin until all is sorted. Now long renderings have an eighth of their slots while a node sorts its own rows.
2. **Voters sent 30 MB/s in all.** The live load filled 11.1 of the 12 storage cores, so each governor was at its floor. A third of the table is 1.9 GB of stored rows, and is fetched twice. Such rows now have a rate of their own, the same as a repair's: 50 MB/s for each voter, which falls if round trips to peers rise.

| Other ways to do without a lost observer | Why not now |
|---|---|
| Fetch once, for both the sorted batch and the piece | It halves the bytes, which still leaves a minute at the floor. It is worth adding. |
| A second observer in another zone | It would spare the voters altogether, but doubles the export nodes' disk and their work for every write. |

The price of the second change is up to a quarter of a core on each storage node, beyond what its governor would allow, while an export node is away during a night.

**With both changes,** one run of the same night gave 400 right copies of 400. The longest wait was 70.3 s, against a target of 75, and every range served again after 4.6 s. **The night still fails:** only 12 of 200 partners met their deadlines.
Slices were prepared after up to 38 s, and took about 50 s where most are allowed about 21. Its latency was not judged, since the baseline's read p99 was 95 ms, and 170 ms in the night.

Voters sent about 100 MB/s while they were needed. The two changes were not run apart, the build had other changes too, and the host took 3 to 6% of the CPU. The first change shows little in these figures: 1.7 GB were sorted at 15 s, against 1.2 GB at 12 s before.
The export nodes spent about 120 s of CPU in those 15 s, and we have no profile of that. At times one of them was also held to between 0.2 and 3 cores, because a slow sync of the shared disk lowers the limit on all of its work, and not only on that which uses the disk.

[The next entry](settlement-speed.md) goes on from here.

## How the links are modelled

No packet is really lost. Each connection is held to what classic TCP carries at that loss, so the bench cannot show what another congestion control gains. Every link drops at random, once in 20 s in the mean.
