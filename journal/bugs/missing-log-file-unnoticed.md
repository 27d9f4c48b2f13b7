# A node that had lost a file of its log counted as sound

**Found by** a model-run tester.

**How it showed.** A segment of the log was deleted under a running node. Its scrubber only warned that it could not check a file, and `status` and `can-stop` showed nothing.
After the same had happened to a second node, a restart of all left the meta group down for good.

**The cause.** The log's scrub returned any failure to open a segment as an ordinary error. Three more files that a start needs were not scrubbed at all: the store's two markers, and `identity.json`.

**The fix.** A missing segment or marker is damage, so the node is rebuilt as soon as the cluster can spare it. The identity is in memory, so the scrubber writes it anew.
Copying a deleted segment back from its open file would save the rebuild, but the segment that is being written would need a way of its own. Other failures to open a file stay warnings, since wrong permissions are no reason to give a store up.

**The cost** is one listing of the store's folder and one small read every 20 s.

**Tests.** `whole.TestFilesThatRunningNodesLoseAreMadeUpForBeforeARestartNeedsThem`, `raftlog.TestAScrubFindsAMissingSegment` and `store.TestAScrubFindsAMissingMarker`.
