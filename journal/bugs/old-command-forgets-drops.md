# The earlier release's commands lose the list of drops

**Found by** a model-run tester.

**How it showed.** `backup` or `restore` of the earlier release succeeded at a cluster of version 5, and the rebuilt cluster [knew of no drop](restore-forgets-drops.md).

**Cause.** The list passes through the command, and that one ignores it.

**Fix.** No change to the nodes can make the old program copy the list, so the cluster remembers that it does not know. A table that comes from another cluster's backup without a list gets a drop of no column, whose id is that backup's instant. Its own backups hand that on like any other. A backup that lacks it, and is not the very one, needs `--revive-columns`. The id follows the rows: a first fix kept that of the first backup, which could then always come back unasked.

Refusing the old command lost, since it would stop every nightly backup whose machine is upgraded last. A notice alone was the first answer, and stopped nothing. A drop for every column lost to the limits on a backup's size.

**Cost.** Such a restore asks even if no column was ever dropped.

**Test.** `e2e.TestAClusterThatIsRebuiltFromAnEarlierCommandsBackupKnowsWhichColumnsWereDropped`.
