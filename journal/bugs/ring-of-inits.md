# Inits at several nodes at once made several clusters

**Found by** reading the fix for [a founder that nobody could find](init-founder-outside-join.md).

**How it showed.** Each of three empty nodes named only the next in its `--join`, and each was sent `init` at the same moment. In three runs of three, each printed a key for a cluster of its own.

**Cause.** A node chose the founder among itself and its own `--join`, so nodes with different lists chose differently.

**Fix.** `init` follows the lists of the nodes that it asks, until it has heard every node that they lead to. The founder is a storage node that most of those lead to, directly or not, and the lowest token breaks a tie.
If all lists lead to some nodes, every survey finds just those to choose from.

**Test.** `TestInitsAtEachNodeOfARingMakeOneCluster` and `join.TestTheFounderIsOneThatTheOthersCanFind`.

**Cost.** `init` is refused, with the address, while a node that another's `--join` names does not answer.
