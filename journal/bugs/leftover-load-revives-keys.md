# What was left of a failed restore still brought keys

**Found by** a model-run tester, who tried to break [an earlier fix](failed-restore-revives-keys.md).

**How it showed.** A rival restore, or a table's deletion, ended some loads of a failed restore. Restoring just the other tables then brought a deleted key into a cluster in use. So did loads that were left from before the upgrade.

**Cause.** A request was compared with the loads that were left, and not with those that the restore began with.

**Fix.** When one load of a restore ends, the others lose their right to bring settings. So do all at the upgrade, unless the cluster is still new.

[A stricter rule](narrowed-rerun-revives-keys.md) has since replaced the comparison of runs and its flag.

**Cost.** None.

**Test.** `meta.TestWhatIsLeftOfAFailedRestoreBringsNoKeys`.
