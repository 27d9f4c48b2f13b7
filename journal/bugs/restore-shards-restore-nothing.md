# Every shard of a restore succeeded, and nothing was restored

**Found by** a model-run tester.

**How it showed.** The second of two shards began after the first one's lease had run out. Both exited with 0 and said that the last shard would finish, and the tables kept their bad rows.

**Cause.** A shard took any missing part for the work of one that was still to come. Nothing outlived the hidden tables to say otherwise. Another backup's restore, or the deletion of a table, lost work as silently.

**Fix.** From cluster version 5, the meta group records which shards it has told to leave the finish to another. A shard that begins again is taken off the record.
If all the others are on it and a part is missing, the shard fails, and names those that filled earlier hidden tables. So if the last run of every shard exited with 0, the tables are restored.

We first meant to fail every shard that follows a loss. A script that runs the shards in turn and stops at a failure would then never get past the first.
Reporting a loss only once fails too, because a scheduler retries the shard, and then every shard has succeeded.

**Cost.** A shared restore that is never finished leaves one small record.

**Tests.** `whole.TestTheLastShardOfARestoreNamesThoseWhoseWorkWasLost`, and `meta.TestNotEveryShardIsToldToLeaveTheFinishToAnother`, which compares random runs with a model.
