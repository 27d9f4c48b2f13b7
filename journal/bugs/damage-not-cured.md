# Two kinds of damage were never cured

**Found by** a model-run test of the operator's tools. It removed each file of a folder in turn.

**How it showed.** Without Pebble's `marker.format-version.*`, the node exited at every start. Without `identity.json` it was rebuilt, but `set-aside-0-*`, a whole store, stayed for ever.

**Cause.** Pebble calls the first "not pristine", which was not on our list of damage. In the second the node did not know its old id, and the sweep waited for the cluster to forget an id.

**Fix.** That error counts as damage. The meta leader tells a node which member it has given up, so the folder is named for that. One that still has no id goes when no range is under-replicated.
The sweep runs twice a second, and not only when the members change.

**Test.** `TestANodeThatLacksASmallFileIsRebuiltAndTidiesUp`.

**Cost.** None.
