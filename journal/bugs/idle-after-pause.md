# A pause of the cluster ended an export as idle

**Found by** two model-run tests, one of leases and one of exports.

**How it showed.** All nodes were stopped for longer than `idle_s`, while a client had a request open. When they went on, it got `410 idle`. Killing the nodes for as long did no harm, since a new leader starts the limit again.

**Cause.** The leader counted its own stop as the client's idleness, and judged before the first heartbeat came. It counted the same time as other nodes' silence, which decides when replicas are rebuilt,
when a deleted table's range is given up, and for how long an export has been over its budget.

**Fix.** All of those are measured on one clock, which stops a second after the last heartbeat from any node, the leader's own included (`control/presence.go`).

**What was weighed.** The supervising loop could have noticed a long gap between its rounds. But the planner and the purger might have run first on waking, and a leader can be deaf while its loops run, as when its state machine is blocked.
The wait for nodes to learn of a change stays on the real clock, because their views run out on that.

**Test.** `control.TestALeadersOwnPauseCountsAgainstNobody`.

**Cost.** None.
