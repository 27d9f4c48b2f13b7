# What a download asks for at once

## The problems

One number, the window, bounded a download's connections, its memory and its reserve. It grew while pieces took under 2 s.

- On a link of 240 ms that loses 0.5% of its packets, a piece takes 5 s on one connection. So the window stayed at four, and the link three quarters empty.
- Each piece took its 3 MB of text at once, so a quick partner's window held a third of a second. It drained behind one cold piece, and during each request for a list.
- Four fifths of a warm piece's cost to its node was the request.

## The design

| Bound | Rule |
|---|---|
| Pieces asked for | As before, up to 12 for each home, or else one for each 12 KiB that is in flight on the link, if that is more. |
| Pieces held | What the writer took in the last 1.5 s. While it waits for one piece, up to 512 MiB. They stay packed, at a sixth of their length. |
| Pieces unpacked | One for each core, shared between the process's downloads. |

Bytes in flight are the measured rate times the least round trip of any probe. While loss holds each connection back, each still has over 12 KiB in flight, so the number grows until the link is full.
Pieces enter a third of the window at a time, and those of one home share a request, unless the link needs the connections. Lists are asked for ahead, at a home.
When the pieces are too few for the link, spare connections take stripes off their ends. A connection that is silent for 2 s and four round trips is replaced.

| Option that was not built | Why not |
|---|---|
| Double the connections while that gains a quarter | New connections are quick until their first loss, so the samples would mislead it. The chosen rule opens several times as many as a clean link needs: 130 at 500 Mbit/s and 20 ms. |
| Have nodes choose BBR | It nearly does by itself, as the table shows. But a proxy in front of the nodes has its own congestion control. |
| Stripes with an end, in the protocol | Resuming at a byte and closing the connection does the same, and wastes only what is in flight on a link that has room. [It was built later](#small-exports). |

## Measurements

`cmd/longlink` joins two network namespaces by TUN devices, and delays, paces and drops real packets. Its queue holds one round trip. The cluster was `dev --nodes 1 --export-nodes 2`, warm, without TLS:

    longlink -mbit 10 -round-trip 240ms -loss 0.005 -congestion reno -faults reset,forget,forget-one,outage -every 10s tidemark pull ledger --snapshot s -o out/

The aim is 1.3 times the wire bytes over the link's rate, plus 10 s. It allows nothing here for an outage, which lasts 3 s. Each figure is one run, in seconds, with a seed of its own, on a busy machine.

| Link | MB | Sender | Faults | Aim | Before | After |
|---|--:|---|---|--:|--:|--:|
| 500 Mbit/s, 20 ms, 0.005% | 81 | CUBIC | None | 11.7 | 2.8 | 2.4 |
| | 264 | Reno | Three kinds, every 3 s | 15.5 | | 9.1 |
| 50 Mbit/s, 90 ms, 0.1% | 81 | CUBIC | None | 26.9 | 18.5 | 15.0 |
| | 81 | Reno | Four kinds, every 7 s | 26.9 | **33.2** | 18.1, 20.1 |
| The same at 1 Gbit/s | 264 | Reno | None | 12.7 | | 8.8 |
| 10 Mbit/s, 240 ms, 0.5% | 25 | BBR | None | 35.5 | 26.8 | 24.5 |
| | 25 | CUBIC | None | 35.5 | 33.1 | 24.3 |
| | 25 | Reno | None | 35.5 | **77.0** | 25.2, 23.8, 25.6 |
| | 81 | Reno | Four kinds, every 20 s | 94.7 | | 78.2, 75.8, 78.8 |
| | 25 | Reno | Four kinds, every 10 s | 35.5 | **79.2** | 30.4, **39.6** |
| | 2.4 | CUBIC | None | 12.5 | 8.3 | 6.1 |
| | 0.2, in two tables | CUBIC | None | 10.2 | 3.3 | 2.1 |
| The same at 100 Mbit/s | 81 | CUBIC | None | 18.5 | **40.2** | 11.0 |
| | 81 | Reno | None | 18.5 | | 12.5 |
| | 81 | Reno | Four kinds, every 7 s | 18.5 | | **33.7**, 16.6, **22.1, 22.5, 26.1** |
| | 264, in three tables | Reno | Four kinds, every 20 s | 37.4 | | **43.4** |

The runs after the change are of several builds, from `77512b6` to `232ac99`. The parts of the design were measured together, but the two small tables gain only from being fetched at the same time.
The rig's reset reaches only some of the connections, and leaves the others silent, so it is harsher than its name.

## What the rig found

- **Idle connections outlive a NAT's memory too.** The call that ends an export tried one after another until its 10 s ran out, and a copy of 2.4 MB took 27 s. Now one stall closes all idle connections, and it took 8.7 s.
- **A long link was held against the home.** A piece that takes 10 s by design counted as slow, and a probe over a forgotten connection took its node out of use. Both sent pieces to other nodes, storage nodes among them.
  The link's time is now discounted, and such a probe gets a new connection. That has a price: the failed probe used to replace forgotten connections after 1.7 s, and a stall takes 3.
  With a limit that doubled at each stall, the same small copy took 16.6 s, and the 39.6 and 43.4 s above are from that build. Now it doubles only after a connection that brought little.

These runs are of that last build, with Reno.

| Link | MB | Faults | Aim | Seconds |
|---|--:|---|--:|--:|
| 500 Mbit/s | 81 | All connections forgotten, and then one each second | 11.7 | 5.8 |
| 50 Mbit/s | 81 | Four kinds, every 7 s | 26.9 | 19.8, 23.0 |
| 10 Mbit/s | 25 | Every 20 s: reset; forgotten; an outage | 35.5 | 26.7; 26.1; 27.5 |
| | 25 | The same, every 10 s | 35.5 | 28.1; 29.8; **37.8** |
| | 25 | Four kinds, every 10 s | 35.5 | 30.3, **37.3** |
| | 2.4 | All forgotten, and then one every 3 s | 12.5 | 8.1, 8.6 |

## Small exports

A slice of 2 MB is one piece of 340 KB. It waited three round trips to learn its pace, and then took one stripe of 96 KiB, so two such tables took 6.1 s on the settlement night's far link, and 2.3 s on its middle one.
Now a download's first pieces are striped at once, by the round trip alone, into 40 KiB or more on up to 20 connections. Stripes so short would waste more than they bring, so they now do have an end in the protocol, which also keeps their connections.
The same twelve far partners then took 3.2 s in the mean, and the ten middle ones 1.4 s. Those links are the bench's model, which has no slow start.
So we also ran `pull` over the real far link, with Reno, three times for each size.

| MB of text | Old stripes, s | New stripes, s |
|--:|--:|--:|
| 2.4 | 4.0 to 4.2 | 3.4 |
| 12 | 7.0 to 7.2 | 5.3 to 6.5 |
| 60 | 14.0 to 15.5 | 12.7 to 13.3 |

## What is left

Each fault that silences every connection costs about 4 s on the longest link, so the aim is missed where they come every few seconds. Large tables of one folder take turns, and each starts slowly.
Nothing was measured with TLS, which adds a round trip to each connection.
