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
| A whole copy reads a lost observer's rows from the sorted copy | The voters scanned them twice | Once, if the slices asked first |
| Nodes are sent only the exports and keys that changed | Heartbeats took 1.6 to 2.1 s of the storage nodes' CPU | 0.85 s |
| A client waits for a home that is busy | Three whole copies took a third of their requests to storage nodes | None, in a test |

## Wrong guesses

- **We thought it enough to hold back only the writing when syncs are slow.** Everything that is sorted or rendered is also written, so the work stopped just the same. It was worse, since a sorted copy shared that pace with a hundred pieces.
  Leaving the bytes in the page cache would have the kernel write them in one burst after 30 s, which is the harm that the pace prevents.
- **We did not expect clients to defeat the order.** A whole copy that waited 1.5 s took every export node for slow, and went through the storage nodes.
- **Short stripes exposed a fault in probing.** A probe on a connection that the link had forgotten kept a sound home out of use. It now begins again when old connections are given up.
