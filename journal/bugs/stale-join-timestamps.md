# Commits took another cluster's timestamps

**Found by** a model-run test of the operator's tools.

**How it showed.** A node was removed as documented, and its machine began a new cluster with the same secret. The others still named it in `--join`. In a rolling restart, one transaction
was acknowledged at 3221225474 and later ones at 536870919, and nodes exited with "the node's data belongs to another cluster".

**Cause.** Every search for the meta leader tries a random address from `--join`. Only a heartbeat named its cluster, so the other leader served timestamps and commands to anyone, and its refusal of a heartbeat was fatal.

**Fix.** [The handshake refuses a member of another cluster](../peer-identity.md), so such an address is merely unreachable. It stays among the candidates, where it helps a node whose known members have all been replaced.

The same stale address could mislead a node that joins. A store that replaces one that was set aside joins only a cluster that has a member it knew. A new store
whose `--join` answers from two clusters joins neither, and logs both addresses.

**Tests.** `transport.TestOnlyOpenMethodsPassBetweenNodesThatAreNotFellowMembers` and `node.TestANewStoreJoinsOnlyWhereItIsSure`.

**Cost.** Version 3 of the peer protocol. A join takes one more hop.
