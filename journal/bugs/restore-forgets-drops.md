# A rebuilt cluster took a dropped column's values for a later column's

**Found by** a model-run tester.

**How it showed.** Between two backups, a column was dropped, added again and granted to a partner. A cluster that was rebuilt from the later backup took the earlier one without `--revive-columns`, and the partner read the dropped values.

**Cause.** Only the cluster that made a drop knew of it. A backup had the grants, but nothing that told one column from another of its name.

**Fix.** From cluster version 5, a backup lists the last drop of each name as of its instant, and a restore hands those on. [The design](../column-identity.md) has the rules and the options that lost.

**Cost.** A backup reads the records of all columns that were ever changed, and a restore asks for the cluster's version first.

**What no rule can tell.** A backup from before version 5 has no such list, so a cluster that is rebuilt from one knows of no earlier drop. A file that is given to `load` has only names.

**Tests.** `TestARebuiltClusterKnowsWhichColumnsWereDropped`, `meta.TestAColumnKeepsItsIdentityThroughRestores` and `meta.TestABackupListsTheDropsOfItsInstant`.
