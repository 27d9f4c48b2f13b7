# A transport of our own, rather than gRPC

## The problem

Packets run out before CPU or bandwidth does. With six test nodes pinging each other with 600 bytes, a 2-core node sent
10,000 messages a second at about 40% CPU with a p99 of 2.6 ms, and at 20,000 its p99 was 13 ms. Raft, commit steps and
timestamps are all small messages, so their cost sets the cluster's write rate.

## Options

The plan was a well-kept RPC library. We compared gRPC 1.86 with this package in a throwaway module. One process with
`GOMAXPROCS=4` held a client and six servers, on loopback with TLS, on a shared AMD EPYC machine. Callers echoed 300 bytes
in a closed loop, for one run of 2 s per row. gRPC had a raw codec, fixed windows and stream workers. CPU and write calls
count both ends.

| Callers | | Calls/s | CPU per call | Writes per call | p50 | p99 |
|---|---|---|---|---|---|---|
| 1 | gRPC | 6,000 | 245 µs | 2.04 | 156 µs | 0.4 ms |
| | ours | 12,100 | 92 µs | 2.06 | 66 µs | 1.1 ms |
| 16 | gRPC | 61,600 | 58 µs | 1.11 | 178 µs | 1.4 ms |
| | ours | 39,600 | 24 µs | 0.77 | 198 µs | 1.4 ms |
| 256 | gRPC | 73,100 | 52 µs | 0.38 | 3.5 ms | 8.1 ms |
| | ours | 390,300 | 4.8 µs | 0.10 | 0.5 ms | 1.8 ms |

Ours takes 2.4 to 11 times less CPU. It loses two cells, the rate with 16 callers and the p99 with one. Both runs reach
the write budget, where writes are spaced on purpose: a closed loop on loopback pays for that and gains nothing from it.
The budget was then 3,000 writes a core. It is 1,000 now: see [the live path](live-path.md).
`go test -bench Call ./internal/system/transport` repeats our half, against one server.

We also needed things that gRPC would have left to us: one connection for both directions, so that TCP's
acknowledgements ride on data; noticing a silent peer within a second; and a budget of writes across all peers.

## Choices

- **One end decides which connection lives.** If each end adopts its own dial and then yields to the other's, two nodes
  that dial at once can close both connections, or reorder frames as they switch. So the higher incarnation gives a verdict
  before any frame is sent.
- **Any byte is a sign of life.** Waiting for a ping's answer would kill a connection in the middle of a 64 MiB frame. The
  end that receives such a frame keeps pinging, so its sender hears something too.
- **Silence is counted in ticks, not in time.** A process that was paused wakes to one tick, and does not blame its peers.
- **One ping both asks and answers,** and says how long the answer was held. It can then wait for a write that is needed
  anyway, and still measure the round trip.
- **TLS records are gathered.** `crypto/tls` writes each 16 KiB record by itself, so a wrapper under it joins them.
- **One timer per connection** serves all its calls' timeouts. A call costs three allocations: two bodies and the reply function.

## What failed

The first version let calls wait for the whole redial after a connection broke, on the guess that such a dial ends quickly
either way. Under a one-way cut it does not: the deaf end hangs up, the other end hears that, and its new handshake hangs.
The fault test took 4.1 s to report the peer unreachable. Calls now wait 300 ms for a redial, and no longer.
