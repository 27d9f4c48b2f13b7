# Leaving a bad node quickly

A killed node resets its connections, but a paused or cut-off one says nothing. The targets are a write outage and a
download pause of under 2 s, so the client cannot wait for TCP.

## Options

| Option | Why not, or why |
|---|---|
| One short time limit for every request | A transaction of 10,000 operations, or a piece that the server is holding back for live traffic, takes longer than any limit that meets the target. Each would be sent again, to a cluster that is already busy. |
| Send a second copy after a delay | The same extra load, and for a piece twice the bytes on a partner's thin link. |
| Probe the node when a request is late | Chosen. `/healthz` does no I/O, and all late requests to a node share one probe. A live node keeps its request; a silent one loses it after two intervals of 350 ms. |

Point reads do use a plain limit, 300 ms, because repeating one costs about as much as a probe.

A node can answer probes and still trickle. A download therefore compares each piece with its own moving average, and
leaves a node that takes eight times as long. An absolute rate would not do: a thin link, or a cluster that slows every
export, makes all pieces slow, and changing node then only adds a hop.

These options were reasoned about, not built and compared. `client/download_test.go` and `client/client_test.go` hold each case.

## A new client knew no round trip

The intervals grow by twice the time of the node's last probe, but a new client had made none. A probe needs a connection of its own, so at 240 ms it takes 480, and the client gave its request up after 700 ms.
In a settlement night, 189 of 400 first requests for exports were cancelled so. We inferred that they were the 94 partners at 240 ms, since 96 keys were affected.

| Where the first round trip comes from | Why not, or why |
|---|---|
| A probe before the first call | It costs every command a round trip or two. |
| A longer first interval | Each command would leave a paused node later, even from nearby. |
| The kernel's figure for the socket | A dialer or a proxy hides it, and it leaves TLS out. |
| The time that the call's own connection took | Chosen. A probe takes at most twice that, with TLS or without. |

The connection may be made after an interval has begun, so an interval that runs out is first lengthened by what has been learned since. A lost packet or a paused node makes a handshake slow too.
So the least of them counts, for at most a second, and the first probe replaces it.

In `TestANewClientThatIsFarAwayWaitsForItsFirstExport`, an export takes 3 s at 120, 240 and 320 ms, with handshakes of one and two round trips. Five of those six were abandoned, and none is now.
A nearby silent node is still left after 700 ms. At 240 ms that now takes 1.66 s, as it did once a probe had been answered. A first connection that takes over 700 ms is still given up, and the next try waits longer.

## Measured

The longest wait of any request while one node fails. Local node processes on a busy shared machine, one million rows,
32 clients mixing reads and two-row transfers, and one download. No request failed.

| Fault | Runs | Write | Read | Download pause |
|---|---|---|---|---|
| Kill, 3 nodes | 3 | 0.7 s | 0.7 s | 0.1 s |
| Pause, 3 nodes, first version | 3 | 1.1 to 1.6 s | 0.8 to 2.1 s | 1.7 to 2.1 s |
| Pause, 4 nodes, as it is now | 6 | 1.1 to 1.5 s | 0.8 to 1.1 s | 0.9 to 1.7 s |

The first version looked at a piece only every 400 ms, so it could take 1.2 s to leave a paused node. It now looks every
50 ms and leaves after 0.7 to 0.8 s. The rest of each wait is the cluster's own: an election, or the next node's finding out
that its peer is silent. The one read of 2.1 s, with the oracle's node paused, did not come back and is not explained.

## Traps

- `net/http` resends a POST by itself if it has an `Idempotency-Key` and a `GetBody`. A refused connection on that hidden
  second try would look like "never sent". The client sets no `GetBody`.
- zstd yields nothing until a block of up to 128 KiB is whole, so a link that drops every few kilobytes would never gain a
  byte. After such a drop the piece goes on uncompressed. The list of pieces has the same problem, and is used as far as it came.
- Behind a proxy, the address that a node advertises may be someone else's. Only a given URL can declare the key invalid.

## The rules at cluster version 6

- **A node that fails or serves nothing is left for another,** after about 300 ms for a read, and is used again once it answers a probe. A late call [stays with one that serves others](ending-an-overload.md#going-around-a-busy-leader). One that the cluster has marked as slow gets only the calls for ranges that it still leads, while another node is up. Time limits grow with the measured round trip. A download keeps what has arrived of a piece, and asks for the rest.
- **After 429, 503 or [a proxy's own answer](../docs/proxies.md#a-proxys-own-answers), the client waits and retries.** It obeys `Retry-After` for up to 20 s, and follows no redirect. A proxy's 413, 414 or 431 gives `TooLarge`.
- **An overload waits in the client.** Transactions and reads queue there once enough are under way, and one stuck range cannot take all the places. Waiting reads of one key share a later request. A transaction that runs out of time in the queue fails with `Busy`, unsent.
  One that is still waiting at its node when a fifth of its context's time is left, or 2 s if that is less, is withdrawn, so that it ends with its outcome or with `Busy`. That needs a stream, and a deadline at least a second away.
  Retries have a budget that successful calls refill, so they cannot multiply an overload.
