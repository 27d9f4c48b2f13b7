# One hung read stopped every table while a node was away

**Found by** a model-run tester, in [the fix for hung reads](hung-read-keeps-leading.md).

**How it showed.** One node of three was stopped, and a read of a cold table's file hung on another. Every table then gave 503. Release 0.4 served all but the cold one.

**Cause.** The node held back its heartbeats, so the meta leader took every range for unavailable, although the node's log still acknowledged.

**Fix.** A node whose log works counts as down only while at least two other storage nodes exist, and all of them answer. It still hands over what it leads.

**Test.** `heartbeat.TestANodeWhoseStoreHangsIsSparedOnlyIfItsPeersAreThere` has the rule. The case itself was run on real processes.

**Cost.** While another storage node is away, `status` does not show the hang.
