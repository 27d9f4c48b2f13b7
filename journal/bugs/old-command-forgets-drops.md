# The earlier release's commands lose the list of drops

**Found by** a model-run tester.

**How it showed.** `backup` or `restore` of the earlier release succeeded at a cluster of version 5, and the rebuilt cluster [knew of no drop](restore-forgets-drops.md).

**Cause.** The list passes through the command, and that one ignores it.

**What was done.** The manual says that both commands must be current, and `restore` says when a backup has no list. No change to the nodes can make the old program copy the list.
Refusing it would stop every nightly backup whose machine is upgraded last, which is worse than behaving as that release did.

**Test.** The backups without a list in `meta.TestAColumnKeepsItsIdentityThroughRestores`.
