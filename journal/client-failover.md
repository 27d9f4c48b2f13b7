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

## Traps

- `net/http` resends a POST by itself if it has an `Idempotency-Key` and a `GetBody`. A refused connection on that hidden
  second try would look like "never sent". The client sets no `GetBody`.
- zstd yields nothing until a block of up to 128 KiB is whole, so a link that drops every few kilobytes would never gain a
  byte. After such a drop the piece goes on uncompressed. The list of pieces has the same problem, and is used as far as it came.
- Behind a proxy, the address that a node advertises may be someone else's. Only a given URL can declare the key invalid.
