# A cluster could have more keys or tables than a restore could send

**Found by** a model's reading of the code.

**How it showed.** A cluster may have 32 MiB of definitions and keys, and a restore's requests could have 16 MiB each. Such a backup verified, and did not restore.
Restoring one table into the cluster that had those keys failed too, since they were counted a second time. So did resuming a restore of as many definitions.

**Cause.** The requests took a transaction's limit, and the check for room counted all of a command as new.

**Fix.** The requests may have 48 MiB. The command sends keys only to a cluster that takes them, and a restore that has begun needs no more room to go on.

**Cost.** None for smaller clusters.

**What cannot change.** A backup has every table at one instant, so it waits for a range that has no majority, and fails after `--retry-for`. `pull` can copy the other tables.
If the last answer is lost and no node can be reached, nothing can tell the command whether the restore happened. It fails, says so, and is safe to run again.

**Test.** `TestAClusterWithAsManyGrantsAsItMayHaveIsRestored`.
