# The one node that a moved cluster's `--join` named never started

**Found by** a model-run test of the fix for [moved-cluster-hangs](moved-cluster-hangs.md).

**How it showed.** Every node of a moved cluster had the same single address in `--join`. The others found each other and served, while the node at that address waited for ever.

**Cause.** A node took the addresses of moved callers from every answer but its own. So the one node that everybody had called never asked anybody.

**Fix.** It takes them from its own answer too.

**Tests.** `node.TestAMovedNodeAsksThoseThatHaveAskedIt`. The copies in `TestAMemberThatWasNotCopiedFollowsOnlyItsOwnJoin` start from one address too.

**Cost.** None.
