# A folder from before a move waited without saying why

**Found by** random restores and moves of a cluster.

**How it showed.** A cluster was moved, and one node was then restored from an earlier backup. It logged only that it was waiting for peers, though they all answered.

**Cause.** It is right to wait, since its peers have begun another lineage, and it may be the original of a copy. But the message named neither that nor the remedy.

**Fix.** The message says that those peers were moved or copied without this folder, and what to do.

**Test.** `TestAFolderFromBeforeAMoveSaysWhyItWaits`.

**Cost.** None.
