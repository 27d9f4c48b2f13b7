# A copy that had just doubled kept its original from starting

**Found by** a model-run test of the fix for [an old founder after a move](founder-copy-after-move.md), which caused it.

**How it showed.** Three nodes were copied to new addresses, and three more joined the copy. The originals were started within 30 s, and waited as folders from before most of their cluster joined.

**Wrong guess.** We took it that a deliberate copy never calls its original. But a moved node asks its old address at its start, and the transport dials that for 30 s more.

**Fix.** A caller of another lineage is a witness only if it has a member at the address that it called.

**Test.** `TestTheOriginalStartsBesideACopyThatHasJustGrown`.

**Cost.** None.
