# A link that is cut one way keeps a drain from ending

Still open.

**Found by** a model-run test of the fix for [a link that is cut both ways](bug-cut-link-stops-repair.md).

**How it shows.** A firewall dropped node 1's new connections to node 2, and node 4 was removed or killed. After 90 s, 2 to 10 of its replicas were still in place, in five runs of five. They went within a second once the link was mended. Nothing was lost.

**Cause**, by reading. Two nodes share one connection for calls, whichever dialled it, so node 2 counts as alive. A snapshot needs a connection that the leader dials, and nothing counts those failures. So the leader tries for ten minutes, does not hand over, and is asked again.

**What is left to try.** No fix has been tried. Failed dials for a snapshot could end the move and count as a cut.

**Test.** `route.TestALeaderThatCannotFillAReplacementThatAnswersHandsOver`, which is expected to fail. It has a stand-in for the leader, and no real firewall.
