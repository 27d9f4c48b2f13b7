# A second observer of each range

## The problem

With one [observer](learners.md), a lost export node's ranges were scanned by the voters, at the rate of a repair, while every partner waited.
The [settlement night](settlement-night.md) loses a zone on purpose. On one machine it had 12 to 71 of 200 partners in time, and on separate machines none of 600.
A study of the export tier found that a second observer can gain at most the undisturbed night, which also fails. So this is one step of several, and it is measured alone.

## The options

Only the last was built, so this table is reasoning.

| Option | Why not |
|---|---|
| Let voters scan faster | They are the nodes that the night saturates, and a third of them are gone too. |
| Seed the lost ranges again at once | It reads the same rows from the same voters, with their history. |
| Every range on every export node | The disk and the CPU for writes grow with the number of nodes. |
| **Two observers, in two zones** | It doubles those, whatever the number. `--observers 1` gives them back. |

## Decisions

| Decision | Reason |
|---|---|
| The two have an order. The first is a section's home while it works. | Nodes that chose a home by load would disagree, and both observers would sort the same rows. |
| For a whole piece, a node uses its own observer, or else the one at which it has fewer requests. | Its own rows cross no network. |
| A request that has waited 2 s turns to the other observer, if that has fewer requests and none a quarter as old. | A plain timeout would move every request in a busy night. When both are slow, nothing moves. |
| A piece's request is cancelled then, but a section's is only joined by a second one. | A piece has one buffer, and little work to lose. A section's home may have nearly sorted it. |
| An observer that was overtaken counts as having eight more requests, for 10 s. | Otherwise it looks idle as soon as its requests have left, and the next one waits 2 s too. |
| Placement evens out each *pair* of nodes, and not only each node. | With three nodes, the pairs ab, bc and ca are even, but leave one survivor with two thirds of the work. |
| When the first observer goes, the second takes its place, and the new node is second. | The home then has the rows. |
| A move for balance drops an observer only if the other one's node reports all of its observers. | Otherwise two quick moves could leave a range with two empty ones. The report is a count, so this is a good guess and no proof. |
| A node seeds its first observers first, and is four times readier to drop a second. | Two nodes that fill together would drop the same largest range. |
| The descriptor and a change of members leave out a second observer of zero. | Old logs replay to the same bytes, and nothing changes before `upgrade finish`. |

In the placement model, with 600 ranges, the upgrade takes 600 seeds. Going from three nodes to six takes 580, all of them for the new nodes, and replacing a node with 206 observers takes 212.
With 2 to 24 nodes and a zone lost, no node has more than an eighth above its share.

## What went wrong

I expected two observers to be enough for the voters to scan nothing. The first seed of the story agreed, and then six of eight seeds failed. There were five causes, and none was in placement.

| Cause | Fix |
|---|---|
| A storage node whose piece's home had died rendered the piece itself. This was the most common. | It asks the next home. |
| An observer's source died before it had fetched the pin. The wait ended at the first failure, or after 1 s, which is less than it takes to notice a death. | It tries every voter, for 3 s. |
| A connection from before a peer's reboot was reset, which made the peer a suspect for 3 s. | The call is repeated on a new connection. |
| While the meta group had no leader, a node listed no replica but its own. This was found by reading. | It uses the nodes that it last knew. |
| Every retry asked the voters first, in case of a mismatch. After a lost zone, retries are waits for an election. This was found by reading too. | Voters come first only if the node has met a mismatch within a minute, or from the sixteenth retry. |

## Figures

These are for this change alone against its parent, on a small settlement night: 3 + 3 nodes in three zones, 200 partners, 3,000 row writes and 1,000 reads a second, and a zone killed 1 s into the night.
It ran on eight shared threads of a 32-core guest whose load average was 50 to 150, with all folders on one file system in memory. So the bytes and the disk are sound, but **the waits show no gain that can be trusted**.
The builds ran in turn. The first pair is an early version, with 3 million rows and before [standing copies](standing-copy.md). The others have 2 million rows.

| Seed | Observers | Voters scanned | In time | Longest wait | Export nodes' cores before the night | An export node's folder afterwards |
|---|---|--:|--:|--:|--:|--:|
| 1, early | One | Not counted | 187 | 42.6 s | 0.50 | 420 MB |
| 1, early | Two | Not counted | 188 | 34.6 s | 0.72 | 694 MB |
| 1 | One | 193 MB | 2 | 53.3 s | 0.52 | 336 MB |
| 1 | Two | **0** | 200 | 20.2 s | 0.93 | 513 MB |
| 2 | One | 350 MB | 200 | 18.4 s | 0.52 | 341 MB |
| 2 | Two | **0** | **0** | Given up at 100 s | 0.85 | 545 MB |

So the second observer costs the export nodes 1.4 to 1.8 times the CPU outside a night, and 1.5 to 1.7 times the disk. Both have a fixed part, so expect twice on a large table.
The storage nodes took 3 to 16% more CPU before the night, which is within this machine's noise.

**Two nights crawled, one with each build, and the cause is not known.** In the worse one, partners got 4 MB/s for 100 s, also after the zone was back, while the export nodes used 0.6 of a core and no request was overtaken.
The copies that finished were right. My guess is the pace that export nodes keep when they share a file system with storage nodes, on a machine whose latency swung. That was not checked, and the full night was not run.

The fault suite's six faults of export nodes ran three times. Every promise held twice. In the other run, compilers and tests shared its cores, and eight writes took over its limit of 2 s, by up to 0.7 s.

## The rules at cluster version 6

A range's *first* observer does the work that only one node should do, such as sorting rows for slices. The second takes its place when it fails. The second observers of one node's ranges are spread over the other zones' nodes.
A move for balance drops an observer only when the other one's node has all of its seeds.

An observer begins with a Raft snapshot, its *seed*, and needs another if no voter's log still has the entries that it lacks. A storage node sends one seed at a time, and none while it takes part in a repair.

A request that has waited 2 s for one observer turns to the other, if that one is far less busy and [has a core for it](saturated-tier.md#the-changes). An observer that has restarted is not the home of an earlier instant's sections, unless both have. `tidemark_export_overtaken_total` counts those.
