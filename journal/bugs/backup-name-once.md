# A named backup could not begin again

**Found by** a model's reading of the code.

**How it showed.** Once the lease of `backup --name N` had run out, the same command failed for good. Shards must give a name, so every script that retried a shared backup was stuck.

**Cause.** The name was that of a snapshot, which is never used twice.

**Fix.** Each attempt has a snapshot of its own. A run passes over those that the cluster has ended by itself, so all shards come to the same one without a word.
The name of a backup that was finished or deleted stays used, or a late shard would pin a new instant for hours.

Beginning again brings two hazards. A slow shard could write the old instant's manifest while another removes its parts, so both steps hold one lock and check the plan.
And shards that had succeeded have lost their work, [as in a restore](restore-shards-restore-nothing.md). They leave a mark in the folder, and the last shard fails and names them.

**Cost.** One request for each earlier attempt.

**Test.** `whole.TestANamedBackupBeginsAgainOnceItsLeaseHasRunOut`.

**A wrong first version.** A model-run tester saw that any shard would now delete its parts after the lease, even at another cluster, or when they made a whole backup with other machines' folders.
So a shard that has all of its parts never begins again, and no other does until the cluster says that the instant has ended (`whole.TestANamedBackupKeepsPartsThatMayStillBeNeeded`).
