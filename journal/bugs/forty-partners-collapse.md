# Forty pulls threw away nine tenths of the rendering

**Found by** a model-run test of exports.

**How it showed.** Live writes kept one node's governor at its floor, and 40 partners each pulled a table of their own. In 60 s the node rendered 470 MB and sent 42 MB. With four partners it rendered 157 MB and sent 155.

**Cause.** Renderings queue for a scan slot under their client's context, which ends after 24 s, or 12 s for a peer. Once the line was longer than that, each got its slot just before
its deadline, was cancelled halfway, and joined the line again.

**Fix.** Work on a piece belongs to the piece. Once it has begun, which includes waiting in line, it goes on until it is cached or no export needs it. The client is still told to come back after 24 s,
and its next request finds the piece or waits behind the same work. If the cache has no room, the result is handed to whoever is waiting. The work stays in its first caller's buffer, so the pools still bound the memory.

That left the 12 s on calls between nodes. The limit was there for a peer that keeps saying "still working" while its disk hangs, so it could not simply go. The peer judges that itself:
all work on pieces keeps coming back to wait for the governor, a turn or another node, and if any has run for 12 s without doing so, the node stops talking to the callers that have waited that long.
A first design counted any progress on the node, including words from peers, as life. Two nodes that wait for each other could then have kept each other alive for ever.
A peer that has begun to send its frames, and is still up, may pause for 12 s in place of 0.9, since its governor spaces the writes.

The Go client counted `RetryFor` for each piece. It starts that again when another piece of the download has arrived meanwhile.

**Tests.** `export.TestARenderingOutlastsTheRequestThatBeganIt` (on one node, through a peer, and without a cache), `export.TestARenderingEndsWithTheLastExportThatNeedsIt` and `pace.TestOnlyWorkThatDoesNotWaitIsStuck`.
In the case that showed the bug, all 40 pulls finished, and the node rendered 935 MB to send 935 MB.

**Cost.** A client that leaves for good, without ending its export, has its last few pieces rendered for nothing. A link that is cut in the middle of an answer, between two nodes that both stay up, costs 12 s.
