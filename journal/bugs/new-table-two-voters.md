# A table that was created while a node was dead had two voters

**Found by** a model-run test of the core.

**How it showed.** One node of three was stopped for longer than `--dead-after`, and a table was created and written. Another node then lost its disk, and the first returned. Older tables worked, but the new one answered 503 for good.

**Cause.** A new range was placed only on nodes that were staying, and a majority of the wanted number was enough. So it had two voters, and needed both, even once the third node was back.

**Fix.** Nodes that are draining or dead make up the number, those that are up first. The range is then like the older ones: a node that returns is sent its copy, and one that does not is replaced.

**Test.** `placement.TestANewTableGetsThreeVotersThoughOneNodeIsDead`.

**Cost.** A drain may have one more replica to move.
