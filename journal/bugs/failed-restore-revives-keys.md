# A failed restore let a later one bring deleted keys back

**Found by** a model-run tester. The resumed restore and the backup without tables were found by a model's reading of the code.

**How it showed.** On a new cluster, Monday's restore failed on a damaged file, and Tuesday's succeeded. Restoring one more table from Monday then brought back an admin key that had been deleted in between.

**Cause.** Each hidden table remembered that the cluster had been new, for as long as its lease ran. Any request that reused one of them inherited that, whatever had happened since.

**Fix.** From cluster version 5, settings come only with the first restore of tables to finish, and only if that very restore began in a new cluster.
The end of a restore takes the mark from every other hidden table. A request for other tables, or with another `replace`, counts as another restore.
One that is overtaken while it runs is refused once if it would end without its keys, since it was told that they would come.
A backup without tables leaves the cluster new, so the cluster also records when it first took settings. No key or schedule that was deleted since then comes back.

Two options lost. Judging only at the end would lose every key for good if someone created a table during a restore of hours, so the same command, run again within its lease, still brings them.
Ending the other restores' hidden tables would throw away hours of work when two run side by side.

[A stricter rule](narrowed-rerun-revives-keys.md) has since replaced the comparison of runs and its flag.

**Cost.** One more flag on a hidden table, and one record.

**Tests.** `meta.TestAFailedRestoreLetsNoLaterOneBringKeys`, which also shows the old result at format 4, `meta.TestARestoreThatIsOvertakenSaysThatItsKeysCannotCome`, `meta.TestRestoresOfOneBackupsTablesMayRunTogether` and `meta.TestABackupWithoutTablesBringsNoDeletedKeyBack`.
