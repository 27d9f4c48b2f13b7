# Connections that a NAT had forgotten failed commits on a healthy cluster

**Found by** a model-run test that followed up earlier leads.

**How it showed.** A NAT silently dropped the packets of a client's idle connections. The next `Commit` took 36 s and ended with an unknown outcome. With a large pool of connections, the first success came after 51 to 94 s.

**Cause.** When a call is slow, the client probes its node, and goes on waiting if the node answers. The probe takes another connection, so it says nothing about this one.
The attempt waited out its limit of 35 s, which is longer than `RetryFor`, so there was no second attempt.

**Fix.** The kernel knows what the probe cannot: whether this connection's packets are acknowledged. The client has it end a connection after 8 s without that, by `TCP_USER_TIMEOUT`
(`TCP_RXT_CONNDROPTIME` on macOS) for one that is in use, and by keep-alives after 4 s for one that is idle. So a whole dead pool goes at once.

**What was weighed.** Sending a second copy of a slow call on a new connection needs no socket option, but it doubles the work of a cluster that is slow because it is overloaded.
Closing every idle connection at the first silence would make a storm of handshakes whenever one read took 300 ms.

**Test.** `client.TestACommitOutlastsConnectionsThatANATHasForgotten` makes one socket drop all packets. The macOS option is compiled, and has not been run.

**Cost.** An idle connection carries a keep-alive every 4 s. A link that is down for over 8 s loses its connections, where TCP might have carried on, and the client reconnects.
