# A running node with replicas was left out when the others changed address

**Found by** a model-run test of the operator's tools.

**How it showed.** D was down until it held nothing. C stopped, and D came back and got replicas. The other three then started at new addresses, and began a lineage without D, although it answered them.

**Cause.** One node's word was enough to take a member for empty, and C's was stale.

**Fix.** A running node says whether it has replicas. If it has, it counts as empty only if every other storage node that answers says so, as they do when it has been cut off and its replicas were rebuilt elsewhere.

**Test.** `node.TestAStaleListNeitherBringsAMemberBackNorWritesOneOff`.

**Cost.** If the lists disagree, a move beside such a node is a move of single nodes, whose old folders must stay stopped.
