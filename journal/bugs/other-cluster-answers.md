# A cluster served another cluster's rows, and committed into it

**Found by** a model-run review of the code, and then shown on real processes.

**How it showed.** A machine of cluster X was emptied, and founded cluster Y at the same address with the same secret. When a leader in X paused, X answered reads with Y's rows
in 9 of 10 runs, and up to 13 of its 13 acknowledged rows were stored in Y.

**Cause.** A router that gets no answer from a leader asks each replica's address. A range request names only a key, table ids start at 1 in every cluster, and a connection proved only the secret.

**Fix.** [Every connection names its cluster and node at each end](../peer-identity.md), bulk ones too, so pieces, snapshots and forwarded transactions are covered by the same check.

**Tests.** `transport.TestOnlyOpenMethodsPassBetweenNodesThatAreNotFellowMembers`, `transport.TestAnOpenConnectionCarriesNothingElse`, `route.TestAMemberHasNoAddressAtWhichAnotherAnswers`
and `TestClustersWithOneSecretIgnoreEachOther`.

**Cost.** Version 3 of the peer protocol, and one more round trip to open a bulk connection. Rows that already went astray stay where they are.
