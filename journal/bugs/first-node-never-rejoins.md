# The first node of a grown cluster could not be replaced as the manual said

**Found by** a model-run test of the operator's tools.

**How it showed.** A cluster began as one node with `JOIN=db1`, and grew to three. The first disk died. The empty node asked only itself, and logged that it waited to join or for `init`. That `init` then made a second cluster.

**Cause.** The manual said that `JOIN` no longer matters once a node has joined, and its steps for a new disk did not mention it.

**Fix.** The steps ask for a `JOIN` that names another live member. An empty node that members call from outside its `JOIN` logs their addresses, and says not to run `init`.

**What was weighed.** The node could join whoever calls it, or refuse `init` meanwhile. But a machine that is taken from one cluster to found another gets the same calls, and [must stay out of the old one](reused-machine.md). Only the operator knows which is meant.

**Test.** `TestAnEmptyFirstNodeSaysWhomToJoin`.

**Cost.** None.
