# A part that never began kept a node from leaving

**Found by** a model-run tester.

**How it showed.** A crash cut a restore short. `nodes remove` then waited at "0 replicas left" until the restore's lease of an hour ran out.

**Cause.** A part enters the range map before any node has it. The planner cannot move such a range, and only its client can make it begin.

**Fix.** From cluster version 5, removing a node shortens the lease of such a load to 45 s. A client that is running renews it, now at least every 10 s, and so does each new part. Otherwise the load ends, and the node leaves.

We first let the node leave if the part had a quorum without it, to keep the restore's work. The node left, but in many seeds the two others then never began the range, so the load could not finish.

**Cost.** That table is sent again by the next run.

**What is left.** If a node of such a part is lost and not removed, the load may be unable to finish, and must be ended with `tidemark loads delete`.

**Tests.** `whole.TestANodeLeavesAlthoughACrashLeftPartsOfALoadUnbegun` and `meta.TestALoadThatKeepsANodeFromLeavingMustGoOnOrEnd`.
