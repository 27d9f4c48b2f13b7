# Letting homes sort ahead

## The problem

On 12 + 3 machines [the settlement night](nights-on-machines.md#the-settlement-night) took 129 s, and its first slice was ready after 32 s. [Ranks](settlement-speed.md#the-rule) should have put the sorting first, but it had only a third of an export node's CPU.

## The limit

These are core-seconds on an idle host: 4 to 5 for each GB to scan, check and sort, 2 to measure, and 9 to gather and render. The partners on mid and far links take about a fifth of the table, and all but the largest few slices over half.

| | One machine | 12 + 3 machines |
|---|--:|--:|
| The table, and the export cores that observers leave | 8 GB, 8.5 | 20 GB, 10 |
| Sorted, at 4 s a GB | 3.8 s | 8 s |
| The mid and far slices rendered | 5.8 s | 12.4 s |
| All but the largest slices rendered | 10.4 s | 20 s |
| Most deadlines | 11 to 14 s | 21 to 25 s |

The snapshot adds a second, and a far partner needs about 3.2 s for its two tables once they are ready. So the small slices can be in time, and the large ones only if nothing at all is lost.

## What was wrong

1. **Sections were measured many times.** A home answers for up to 128 sections at once. The leader put those answers in a cache of 32,768, and queued again for each. With 1,184 slices they were evicted before their turn, and asked for again.
2. **A sort gave its core away twice for each piece,** between scanning and checking. Nobody of its rank was waiting just then, so the core went to a whole copy.
3. **Sorting went only as fast as requests came for it,** and requests of all ranks shared 32 places. A request keeps its place while its home puts other work first, so large slices kept small ones out.
4. **A small slice's turn at a sorted batch was mostly overhead.** Of 27 s in such turns, opening the file took 3.9, summing its directory 1.1, a timer 0.9, and the cache of answers 1.8.

## The design

A home that finds a batch unsorted sorts that section and its next seven, unasked. A sort keeps one core from its first row to its last, unless work of an earlier rank waits.
Each measurement keeps its own answers, and requests are bounded for each rank apart. This replaced the leader's choice of one measurement to go ahead, and its list of sorted instants.

A large slice's piece is made beside its rows, so a sixth of its text crosses the network, and not two thirds. A poll with `Prefer: wait` is answered when the slice is ready, and not up to a second later.

## What each change gained

Each figure is one run, under a light live load. We did not measure the parts of the first change apart.

| Change | Night | Before | After |
|---|---|---|---|
| The design, without the held poll | 1.6 GB, 592 slices, one export node of four cores | 116 of 1,192 copies after 50 s | All in 17.7 s |
| The same, with files kept open | 1 GB, 188 slices, three export cores | 241 MB were rendered during the sort; small slices were ready at 3.3 to 4.1 s, and the largest at 8.5 | 9 MB; 3.3 to 3.6 s, and 7.2 |
| 6 requests of a kind at a peer, not 16 | 2.4 GB, four export cores | Handshakes took 7% of the first 5 s | Not measured |
| One look for stuck work, shared by all waiting requests | On machines | 3 to 6% of a slow export node's CPU | Not measured |

## The full night

These are on one machine of 32 cores, with baselines of 10 s. The live load alone filled 11.3 to 11.5 of the 12 storage cores, so latency cannot be judged. Every copy was right, and every night failed.
Each build had a new virtual machine, and its later nights used the table of its first. No earlier build ran beside them, so they show where the night stands, and not a gain.

| Build | Night | Sorted | Longest wait | In time, of 22 near, 84 mid and 94 far | Serving again |
|---|---|--:|--:|---|--:|
| `eac95c5a` | First, a zone killed | 13 s | 61 s | 12, 0, 0 | 10.4 s |
| | Second, undisturbed | 5.5 s | 41 s | 12, 7, 84 | |
| `182f572c` | First, a zone killed | | 59 s | 12, 0, 0 | 4.9 s |
| | Second, a zone killed | | 42 s | 13, 23, 27 | 5.6 s |
| | Third, a zone killed | | 42 s | 14, 46, 72 | 7.6 s |

On one set of 12 + 3 machines, `888e6d04` took 183 s and `12dc5647` 171 s, with no partner in time. Those machines were slower than the ones that gave 129 s.

## What is left

- **The slowest export node sets the pace.** Three machines sorted equal shares in 16, 31 and 34 s, and the quickest then stood mostly idle. It cannot take over, since only the observer and the voters have the rows. Whole copies do not fill its time, since they go in order and wait for the slow nodes too.
- **The sorted table is written to fresh memory.** On machines that write was a third of the sort, and on one machine the first night sorted at under half the rate of the second. We take that for the cost of memory that a virtual machine has not touched yet, but did not prove it.
- **A lost node's share is sorted again,** from voters. By the code, the node also takes its sections back when it returns, and sorts those that are still needed.

## Wrong guesses

- **Rendering a slice's first 256 MiB as soon as it is measured** (`008e33d9`) should have hidden its partner's round trips. With 20 ms between nodes, 70 and 174 of 190 partners were in time, against 187 without it. Those runs also allowed 16 requests at a peer.
  The time in which small slices wait for their partners had been going to the measuring of larger ones, which were then ready 3 s later.
- **Ranking measurement as a quarter of its slice** had the large slices ready 2 s sooner, and done no sooner: 187 of 190 again.
- **Longer writes to the cache** save nothing. A gibibyte took 0.31 s in writes of 64 KiB, and 0.33 s in writes of 1 MiB.

## The rules at cluster version 6

Homes render a few sections ahead of the partners, so that every node helps.
A list of pieces names their homes, except for a node whose scans are far behind the others'. Until that has caught up, [the others send its pieces](where-the-time-goes.md#a-node-whose-scans-are-behind-sends-nothing).
**The shortest export's work goes first,** but a sixteenth of the time goes to whatever has waited longest. Beside slices, whole copies also have an eighth of the time, and buffers of their own. The work belongs to the piece. It goes on after its client has gone, for as long as an export needs it, and has no deadline while it makes progress.
