# Guarding a node against idle connections

**The problem.** Calls, downloads and body bytes had limits, but connections had none, and each holds a file descriptor
that the store may need. Reading the handler showed a second hole: the quota of calls was taken before the key was
checked, so callers without one could fill it.

| At the cap | Result |
|---|---|
| Stop accepting (`netutil.LimitListener`) | Peers share the port, so they would wait too. Applied after the peers are sorted out, the connections would only pile up in front of it. |
| Refuse new connections | Whoever opens enough and stays quiet shuts everyone else out until the timeouts. |
| Close those idle longest | A newcomer always gets in. A client's pool may lose a connection, which HTTP clients expect. |

**The choice** is the last (`93b69b4`). "Idle" is not `net/http`'s state of that name: a request whose body never
comes is *active* there for a minute, key or no key. A connection counts as working only from the moment that its key or
signature has been checked, which costs two atomic stores a call and no lock.

**Checked** on a node with TLS and 20,000 descriptors, so a cap of 10,000. With 15,000 connections that each sent one
byte, it held 9,999 descriptors and answered `/healthz` in 12 ms. A header sent a byte a second was cut off at
10.0 s, and such a body at 60.0 s.

**Headers.** `net/http` limits a header's bytes but not its lines, and short lines are costly to parse. Measured as the heap
of 200 connections, each on its second request, distinct names of one to three letters take 229 KiB for 8 KiB of header, 245 for 12,
451 for 16, 468 for 20 and 483 for 24. An earlier figure of 360 KiB was too low.
Connections that have shown no key share a budget for the bytes that they have sent. Three ways to bound the others
were weighed, and none was built:

| Option | Why not |
|---|---|
| Charge them too, for what arrives between two calls | A pipelined header arrives with the call before it, and under TLS a whole record does. The bound would hold only for clients that meant no harm. |
| Count lines in a wrapper above TLS | It must know where each body ends, so it would be a second parser of HTTP that has to agree with the first. |
| A lower limit on bytes | A string key of 2 KiB needs 6 KiB, and one of 256 timestamps over 12 KiB. After a first request `net/http` reads up to 8 KiB more than it is told, so even a limit of 8 KiB would save only 7%. |

**Left open.** So whoever has a key or a signed URL can hold those 483 KiB on each connection, for 10 s at a time, or
2 minutes on a connection for reads alone. The cure is to delete the key.

A connection that sends nothing at all spends its first 10 s in the transport, which waits to see whether
it is a peer's, and is not counted there. The systemd unit's million descriptors are the only margin for that.

## The rules at cluster version 6

A user's quota counts as a full disk, but a node sees it only once it is reached, so levels 1 to 4 do not act. For that case a storage node holds up to 256 MiB in files without names, which `du` does not show. It gives them up at the quota, and refuses writes until it has them back.

A node looks a few seconds ahead, so it counts what it is about to write as used, and what it is about to free as free.
