# A range that is down stopped a whole backup

**Found by** the model that [built backups](../backups.md), and left as a limit.

**How it showed.** While a range had no majority, a backup gave up with "could not pin an instant". It saved nothing, even of the tables that served. That is when an operator most wants one.

**Cause.** A backup begins with one snapshot of every table, which needs all of their ranges. One that already has its instant goes on from whichever replica is left.

**Fix.** When the cluster refuses a run as unavailable and its status names some tables, the run backs up all the others in `DIR/partial`, and then fails as before.
That folder is an ordinary backup, so no format or call has changed. It is taken once, and a job that keeps retrying does not fill the disk.

| Option | Why not |
|---|---|
| Leave the table out of the backup itself, and succeed | A job that goes by the exit status, or by `backup.json`, would delete last night's backup, which is the only one with that table. |
| A flag that names the tables | Nobody is there to pass it when the nightly job meets the outage. |
| Add the missing tables to the same backup later | They would be of another instant. |

**A wrong guess.** The first version went by `client.CodeOf`, which calls any local error unavailable. So a run that had refused a folder with a finished backup wrote a partial one into it.

**Two gaps,** which a model-run tester found. A partial backup that only one shard had begun kept its snapshot for eight hours, so the whole backup now ends that.
And nothing said that the keys and schedules of a partial backup lack the other tables. `verify` and `restore` now do, by its snapshot's name.

**Cost.** The partial backup stays, beside the whole one, until an operator deletes it.

**Test.** `whole.TestABackupSavesTheOtherTablesWhileARangeIsDown`, alone and in shards. While the bug was open it looked for one file under `DIR/tables`. It now verifies and restores `DIR/partial`, and checks that `DIR` does not pass for whole.
