# Every forwarded read failed on slow links

**Found by** a model-run test of earlier leads.

**How it showed.** At a round trip of 480 ms between nodes, the two nodes that did not lead a range answered each of its reads with 503, while their writes committed.

**Cause.** A try had a fixed 500 ms, and an answer that came later was thrown away. The limit was there so that a node would soon look beyond a leader that had hung.

**Fix.** After 500 ms the node asks the other replicas too, but it keeps the first question open for 5 s and takes whichever answer comes. It never has two questions open at one node,
so a slow leader gets less work than before. Lists of pieces go the same way.

An adaptive limit, as heartbeats have, was the other option. It needs state for each peer, and still fails the first reads after a link slows.

**Tests.** `route.TestAReadTakesAnAnswerThatComesAfterOthersWereAsked` and `route.TestAReadLooksBeyondALeaderThatHasHung`.

**Cost.** While a leader is slow, each waiting read asks the followers about every 25 ms.
