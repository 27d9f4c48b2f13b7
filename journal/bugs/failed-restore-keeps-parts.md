# A restore that ran out of room kept its parts

**Found by** a model-run tester.

**How it showed.** A restore failed on full disks. Its parts stayed for its lease of an hour, exports were refused meanwhile, and no command listed or ended it.

**Cause.** A failed restore always kept its parts for the next run, and only the HTTP interface could list or abandon a load.

**Fix.** A restore that fails while a storage node refuses exports for want of disk abandons its loads. In a new cluster it keeps them, since nothing can be exported there, and an operator who adds nodes can go on.
`tidemark loads` lists and deletes what is left, and a failed restore names that command.

**Cost.** Such a restore begins again. A failed one waits up to 3 s for the status.

**Tests.** `TestARestoreThatFailsOnAShortDiskLeavesNothing` and `TestAnUnfinishedRestoreCanBeListedAndEnded`.
