# A commit waited 14 s across a cut of 8 s

**Found by** a model-run test of earlier leads. The delay was known, and its cause was not.

**How it showed.** With an export node among a Go client's URLs, 8 of 9 cuts of one storage node gave a commit of 14 to 15 s. Without one, the slowest took 1.6 s.

**Cause.** The client left the cut node for the export node, which passed the commit to the cut node on a bulk connection. Those have no pings, so it waited for TCP's next retransmission, or for 20 s.
Meanwhile it answered the client's probes, so the client waited too.

**Fix.** While a forwarded commit is open, the export node pings that storage node on their live connection. Once the node is silent, or the meta leader reports it down, the client gets 504 and repeats the commit under its key.
The export node does not repeat it, since a request without a key would then apply twice. The slowest commit in the same reproduction took 1.4 s.

The other users of bulk connections, pieces and snapshots, already had limits on silence.

**Test.** `route.TestAWatchEndsWhenItsNodeDoesNotAnswer`.

**Cost.** A goroutine and a timer for each forwarded commit. A storage node that pauses for over a second gives such commits 504, where they might have ended with 200.
