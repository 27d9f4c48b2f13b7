# Each failover of the meta leader added half a second to every lease

**Found by** a model-run test of leases, schedules and disk limits.

**How it showed.** After 14 kills of the meta leader, an export with a lease of 100 s was served for 8 s too long. Killing followers added nothing.

**Cause.** A node read its clock once, and that heartbeat then waited for up to a second while the node searched for the leader. The leader took it for the time of arrival, and used the lower of two. All nodes then adopted that time, so the losses added up.

**Fix.** A leader counts a node's opinion only once it has a second report, which is made after the node has found it. It takes the highest that it may trust, since delay only ever lowers one.
A node also keeps its own count when that fits within a heartbeat's round trip, so a slow briefing cannot set it back.

**What was weighed.** Reading the clock again at each try would have mended the search, but not a heartbeat that waits in the socket of a leader that is stalled.

**Test.** `control.TestANewLeaderSetsTheClock`, in the case "a report that waited counts for nothing", and `clustertime.TestASlowAnswerDoesNotSetTheClockBack`. After 14 failovers, the export was last served 0.2 s after its lease, which is the usual time that an end takes to be logged.

**Cost.** A new leader takes one more round of heartbeats, about 25 ms, before it gives out the time. Reads and timestamps do not wait for that.

**What is left.** A failover can still lose the one-way delay between nodes.
