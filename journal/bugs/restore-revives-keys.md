# A restore brings back keys that were deleted, narrowed or rotated since

**Who found it.** The manual of release 0.6 admitted it, and a model that read the manual listed it as a leak.

**How it shows.** A key leaks, and is deleted. The cluster is then restored from an earlier instant, and the key works again.

**The cause.** A restore took the keys of the instant that it restored.

## What is fixed

A continuous backup knows what became of its keys up to its last instant. So with `--at`, each key comes back as the backup last saw it: with that secret, expiry and limits, or not at all. It has only the tables and grants that were the same at both instants.
A grant that has changed is left out and named, since its later columns may mean others at the earlier instant. So is a grant on a table that was deleted since, because it may have been revoked first.
That holds for a table that the instant lacks too, since a partner's key may name one before it is created. My first fix passed over such names, and a model-run tester's partner then read a revoked table once it was made again (2 of 2 runs).
If the mistake that is being undone was the deletion of keys, `--revive-keys` restores them as they were. Every restore that brings keys now says as of when.

**The cost** is two more files read. If the journal's end is damaged, the restore says so, and takes the last keys that it can read.

## What is left

Nothing in a backup can show what was done after its last instant. That is at most an interval for a continuous backup that was up to date, and the whole age of any other.

| Option | Why not |
|---|---|
| Ask the original cluster | Keys come only into a new cluster, usually because the original is lost. |
| Restore keys as expired, or only after a confirmation | Every application would stay locked out until someone acts, and an unattended restore would stop. The operator has no record to check against but memory and the audit log. `--no-keys` is there for those who want it. |
| Write each revocation to the backup before answering it | The cluster does not reach the backup's location, and a revocation must not wait for one. |

**The tests** are `backup.TestAKeyComesBackWithOnlyWhatItHadAtBothInstants` and `backups.TestARestoreOfAnEarlierInstantRevivesNoKeyUnlessItIsTold`. `backups.TestARestoreRevivesNoKeyThatWasDeletedAfterTheBackup` is marked, and shows what is left.
