# Timestamps, and how an instant is pinned

## Problem

An export must hold exactly the transactions up to one timestamp, on every range. For a ledger that is not enough:
if a charge was acknowledged before its refund was sent, no export may hold the refund alone.

## Where timestamps come from

| Option | For | Against |
|---|---|---|
| Hybrid logical clocks | No round trip | Order across keys does not follow real time, so the refund can come first. Needs a bound on clock skew. |
| Commit wait on bounded clocks | Real-time order | Needs special clocks, and every commit waits out the error. |
| **One oracle** | Real-time order with no clock at all | A round trip for each commit, and a pause when its leader fails. |

We took the oracle. Each node keeps one request in flight and gathers callers behind it, so the oracle's load follows
the number of nodes, not of transactions. Other oracles have gone backwards when a leader that lost and regained
its post answered from old memory. So ours issues only from a window that an entry in its own term opened.

Beyond 16 nodes, requests are also spaced: 8,000 a second from all nodes, until a node's gap reaches 8 ms, and never more than 20,000.
The first bound was 20,000 alone. With 64 nodes that has the leader send about 19,000 packets a second where other nodes send 7,000.
A gap of 8 ms mostly passes while a transaction prepares, but a write to one range waits for it. This is arithmetic, not measurement.

## Choosing the instant

Ranges keep an old version only if a pin can see it ([version layout](version-layout.md)). So every range must know of
a pin before any write above it lands there. But the timestamp seemed knowable only after all of them had been told.

| Option | Cost |
|---|---|
| Keep every version for a few seconds, always | Every write pays, with no export in sight. |
| Arm, then take a timestamp. Meanwhile log each write's old row and change in totals, and sort that log out at the seal. | A third keyspace, and a pass over it in the apply loop. This was the plan. |
| **Announce a timestamp that has not happened yet** | One more entry in the meta log. |

The oracle already has a number that is above everything issued and is never issued itself: its ceiling. So the instant
*is* the ceiling. Ranges are armed with it, and then the oracle opens its next window. A write knows at once
which side it is on, and goes straight to its final bucket. Anyone who asks before that cut can share the instant.

If the ceiling moves for another reason while ranges are being armed, as at a failover, the attempt is void and is made again.

What it costs: timestamps jump by 2^28 at each pin (there is room for 2^36 pins), and instants are pinned one at a
time in the whole cluster. A table with a dead range can hold others up for 8 s at a time.

## Lease time

Leases run on a cluster clock that advances with the meta leader's monotonic clock. Our first sketch restarted it from
the last logged value, which made every failover, and any full outage, lengthen every lease. Taking the new leader's
wall clock instead would let one wrong clock end them all. Now each node keeps counting, across its own restart by its
wall clock, and a new leader moves forward to the second highest count.

The fault suite found a gap in that, once in two rounds. After all nodes were killed, the new leader had the right time and let nodes
serve, but had not yet logged it, so an export whose lease had run out was served 6.0 s after its end, where 5 are allowed. A node now
gets the time only with a catalog that has caught up with it (`a0ff0dd`).

## The rules at cluster version 6

Arm and seal each go out in waves, so that live requests do not queue behind a command for every range. Requests for the same tables that arrive close together share one instant, and so do those that wait beside a request for all of their tables. A repeat of a request is answered as soon as its first try is granted.
Pins take turns up to their cuts, and those of different tables are sealed side by side. A table whose ranges are down or slow is pinned out of turn, at a ceiling that lies further ahead the longer it needed the last time. It holds up another for at most about 1.5 s. That other then passes its instant, and it begins again. Range leaders compare their pins with the catalog every second, and drop those that have ended.
