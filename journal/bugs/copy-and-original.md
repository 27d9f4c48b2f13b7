# A copy of a cluster wrecked its original

**Found by** a model-run test of the operator's tools.

**How it showed.** After [a move had hung](moved-cluster-hangs.md), the old machines were started beside the copies. The original then answered 503 for good, even once the copies were stopped.

**Cause.** The copies kept dialling the old addresses. Both twins of each id were accepted, and the copies wrote their own addresses into the original's catalog.

**Fix.** [A node talks to only one holder of each id](../peer-identity.md).

| Case | Outcome |
|---|---|
| The copies start while the originals are stopped | They find each other, and refuse the old addresses from then on. The originals can start later as a cluster of their own. |
| A copy starts while its original runs | It exits with `node 2 is running at ... too`, and changes nothing. |
| An original starts after its one copy has taken its place | It exits with `node 2 has moved to ...`, with its data in place. |
| Both start at once | A moved copy does not start without a serving cluster until every member and every address in `--join` has answered, and no id has answered twice. |

**Wrong guess.** We took it that judging the caller was enough. [The first fix](../peer-identity.md#what-failed) passed the reproduction, which waits 3 s before it starts the originals, and failed with 1 s.

**Tests.** `TestACopiedClusterStartsAtNewAddressesAndKeepsApartFromItsOriginal`, `route.TestABookFollowsAMemberOnlyOnceItHasLeftAndNeverBack`, `route.TestABookDoesNotFollowAMemberOfACopiedCluster`,
`node.TestAFolderDoesNotStartBesideOrAfterItsCopy` and `node.TestNothingIsLearntWhileTwoNodesClaimOneID`.

**Cost.** A moved cluster waits for every address in `--join`, so that must be right.
