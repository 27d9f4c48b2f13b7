# One cut link kept a repair or a drain from ever ending

**Found by** a model-run test of the core, which read the planner. We then showed it on real nodes.

**How it showed.** The link between two nodes of four or five was cut, and a third node was removed or killed. Some of its replicas were still in place 50 s later, where a drain without the cut took 1 s.

**Cause.** Calls go round a cut link, so the meta leader counts both ends as up. Raft's messages do not. A range whose leader was at one end could not fill a newcomer at the other, or would not swap a member while a voter there did not work. The planner asked that leader for the same move for ever.

**Fix.** A leader that fails to replace a member looks whether it is cut off from one that the meta leader counts as up. If that lasts for 4 s, it hands over, and the planner asks its successor. A node that has died counts as down before then, so it causes no handover.

**What was weighed.** The planner could have chosen another node, but a cluster of four has no other. Moves that are only for balance cause no handover, since they would put a range on both ends of the cut for no need.

**Test.** `route.TestALeaderThatIsCutOffFromAReplacementHandsOver`. On real nodes, four such drains ended in 6 to 25 s.

**Cost.** If no voter can reach the newcomer, the range changes its leader about every 5 s until a link is repaired. A range that is on both ends of the cut and on a dead node has no majority, as before. A [cut in one direction](one-way-cut-stops-drain.md) is got round instead.
