# A cluster was founded where no other node could find it

**Found by** a model-run test of the operator's tools.

**How it showed.** Five empty nodes had a `--join` that named the first three, and `init` reached the fourth. One time in four it printed a key for a cluster of that node alone. A second `init` at the first node made another cluster.

**Cause.** The founder was the storage node with the lowest token, among the called node and its `--join`. The others ask only their own `--join`.

**Fix.** A node with no cluster tells its `--join` to those that ask. The founder is a storage node that most of them name, and the token only breaks a tie.

**What was weighed.** Choosing among the called node's `--join` alone is simpler. But it fails if the fourth node names itself too, and nodes that each name only the others would choose different founders.

**Test.** `join.TestTheFounderIsOneThatTheOthersCanFind`.
