# Serving the shortest export first

## The problem

[The settlement night](settlement-night.md) took 70 s, within its 75, but only its twelve whole copies met their deadlines. A slice may take 10 s more than its link needs, or 20 s if it is still waiting when the zone is lost, at 15 s.

## The limit

No slice has a first byte until all 8 GB have been scanned, since its rows lie everywhere and its length comes first. Streaming it would not help, since its last byte waits for the same scan. These are CPU seconds for each GB, from a profile.

| Step | Cost | GB that deadlines of under 14 s need | On the 8.5 cores that observers leave |
|---|--:|--:|--:|
| Scan, check and sort | 4 | 8 | 3.8 s |
| Measure | 2 | 5.1 | 1.2 s |
| Gather and render | 9 | 5.1 | 5.4 s |

With a second for the snapshot, that is 11.4 s, against deadlines of 10.7 to 13.8 s. So the night can pass only if the work is done in the order of the deadlines, on cores that are really there, and nothing else runs meanwhile.
The whole copies can wait: they need about 40 s of their 65. A lost zone adds a fetch of 1.8 GB from six voters, which takes at least 6 s at their rate.

## The rule

**Wherever work waits, that of the shortest export goes first, but a sixteenth of the time goes to whatever has waited longest.** Lengths are compared in powers of two, so equal partners keep their order.
A slice that is being measured has the length that its first sections suggest, and a sort counts as a 256th of its table. This replaced three lanes, the slots for short pieces, two lines for measuring, and the precedence of sorts.

| Option | Why not |
|---|---|
| Equal shares for all partners | Each of 188 slices would finish at about the same late time. |
| Earliest deadline first | A node does not know a partner's link. |
| Serve whatever has waited 5 s | Under lasting overload everything has, and the order is lost. |

## What each change gained

The small night has all 200 partners, 1.6 million rows, and 2,000 row writes a second. Each figure is one run on a noisy machine.

| Change | Before | After |
|---|---|---|
| The rule, with a section's batches sorted in parallel, on two export cores | 12 of 200 in time; median 12.8 and 10.7 s | 198; 6.3 s |
| [Stripes at once](download-window.md#small-exports) | 6.1 s for a far partner's two tables | 3.2 s |
| Memory in place of a shared disk, and no yielding on a node's own cores | At full size, sorting all but stopped at a third, and no slice came in 90 s | Nothing was written, and all slices came. The small night gained nothing. |
| One request for all of a home's sections | Two requests for each section on another node | 5 in all for 41 sections on three nodes |
| A whole copy reads a lost observer's rows from the sorted batch | The voters scanned them twice | Once, if the slices asked first |
| Nodes are sent only the exports and keys that changed | Heartbeats took 1.6 to 2.1 s of the storage nodes' CPU | 0.85 s |
| A client waits for a home that is busy | Three whole copies took a third of their requests to storage nodes | None, in a test |

## 560 slices

These are CPU seconds of the export nodes for each GB, from `BenchmarkSlices` with 3 million rows on eight cores. Each line is one run, and the limit is three times the whole copy.

| Build | Whole | Together | Four at a time |
|---|--:|--:|--:|
| `dd40a256`, with the rule | 8.1 | 23.9 (2.9 times) | 34.1 (4.2) |
| One request for each home, bisection in directories, and memory kept between slices | 8.4 | 24.9 (3.0) | 25.0 (3.0) |
| `46211b7c`, with cheaper packing | 9.2 | 22.8 (2.5) | 23.9 (2.6) |

The whole copy did not get dearer, so its spread is the noise. Only a quarter of the slices' cost is rendering, so the ratio would pass three again if a whole copy cost under 7.
A bank of 270 rows takes 0.11 s alone, and 0.15 to 0.25 s behind six large slices, where it took 0.3 to 0.8 s.

## The full night

All of these failed, and none could judge latency. Every copy that finished was right. Steal is a share of all 32 cores, of which a half to three quarters were busy. So no night has yet shown these changes on a quiet host.

| Build | Night | Steal | Baseline read p99 | Longest wait | In time | Serving again |
|---|---|--:|--:|--:|--:|--:|
| `6b851d2`, with only the rule | A zone killed | 8% | 140 ms | 71 s | 12 | 9.7 s |
| | Undisturbed, with 15 storage cores | 10% | 61 ms | Over 90 s | 0 | |
| `93b11064` | Undisturbed | 18% | 4,391 ms | 78 s | 0 | |
| | A zone killed, under a third of the writes | 27% | 103 ms | 64 s | 12 | 4.8 s |
| `a29c6d62` | A zone killed | 39% | Over half failed | Over 90 s | 0 | 18.7 s |

- **The live load alone filled the storage nodes:** 11.1 of 12 cores, or 13.6 of 15. In the third night a quarter of the writes failed, and the snapshot took 6 s.
- In the last night the table was sorted by 12 s, and the small slices were ready after 12.4 to 14 s. Most had yet to take their second table when the zone was lost.
- **Every unfinished slice then waits until the lost third is sorted again.** That took 13 s, with the voters at half of their rate, so those slices ended at 28 to 36 s. Even the full rate would miss a deadline of 21 s.
  So the slices must be done before the fault, or the sorted batches need a second home. That would double their memory and send the whole table between export nodes every night, and was not built.

## Wrong guesses

- **We thought it enough to hold back only the writing when syncs are slow.** Everything that is sorted or rendered is also written, so the work stopped just the same. It was worse, since a sorted batch shared that pace with a hundred pieces.
  Leaving the bytes in the page cache would have the kernel write them in one burst after 30 s, which is the harm that the pace prevents.
- **We did not expect clients to defeat the order.** A whole copy that waited 1.5 s took every export node for slow, and went through the storage nodes.
- **We thought that ranks made the slots for short work needless.** A rank cannot take a slot back, and a node with two cores has one. So a stalled scan held up every small slice. Those now wait at most a second for it at each sorted batch, which is still slow for a large table.
- **Short stripes exposed a fault in probing.** A probe on a connection that the link had forgotten kept a sound home out of use. It now begins again when old connections are given up.
