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
- At full size the wire carried at most 46 MB/s, and 4 before the fault, where the whole copies' links take 750. The storage nodes used 14 of their 18 cores, and the export nodes 3 of their 6. The cause was not established.
- That night's baseline is worthless: the bench filled its own two cores, and ran seconds behind. The live load needs more of them.
