# One trusted folder from before the upgrade stopped a sound cluster

**Found by** a model-run test of the fix for [a member that missed a rollback](unrolled-member-condemns-upgrade.md), which caused it.

**How it showed.** One node of an upgraded cluster was restored from its copy in the earlier format, with `copy-is-current`. It started although the other two said that it had gone back.
Both took that for a fork, and the whole cluster answered 503 for good.

**Cause.** For such a folder a witness raises a doubt where it would condemn any other, and the operator's word lifted every doubt.

**Fix.** That word lifts only the saved doubt. The folder waits for as long as a storage node that saw it upgraded answers, and logs that node's address.

**Test.** `TestAFolderFromBeforeTheUpgradeDoesNotStartBesideItsWitnesses`.

**Cost.** None. The manual already says to empty such a witness first.
