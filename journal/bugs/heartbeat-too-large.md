# Splits alone made a heartbeat that could not be sent

**Found by** a model-run review of the code, which then showed it on real nodes.

**How it showed.** A table had 22,000 ranges with keys of 2 KiB. When one node of three stopped, another answered 503 to everything, and still did after the first had returned.

**Cause.** A survey had both keys of every range that the node leads, twice a second, which came to about 90 MB. A survey that failed was put back for the next heartbeat, and a node with no view makes no new one.
The range map's pages were counted in entries, so with such keys each was 8 MB.

**Fix.** A survey names ranges by id. Keys are sent only for ranges that differ from the leader's map, a page in each heartbeat. Pages of the map, in both directions and in the log, count an entry with long keys as several.
A large survey that fails is dropped.

**What was weighed.** To know what is news, the node first seemed able to use the map that it routes by. But that map also learns from the ranges themselves, so it would have hidden exactly the news. The node keeps a second map, with only what it has been briefed.
Having the leader ask for what it lacks needs no such map, but adds a round trip to every split and election.

**Test.** `heartbeat.TestRangesWithLongKeysMakeNoLargeHeartbeatOrBriefing`.

**Cost.** Peer protocol 3, and about 130 bytes of memory on each node for each range of the cluster. Usual heartbeats are smaller than they were.

**What is left.** A survey still has about 40 bytes for each range that its node leads, and goes in one message.
