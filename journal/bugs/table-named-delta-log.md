# `sync` put a table named `_delta_log` in a bucket, where it could not be read

**Found by** a model-run tester. The manual said that such a table cannot go to a bucket, but nothing refused it.

**How it showed.** `sync` and `verify` exited with 0. `deltalake` 1.5 could not open the table, and said that its log had no files. The other tables were unharmed.

**Cause.** The table's folder has the name of a Delta log, and so makes the prefix itself look like a table.

**Fix.** `sync` exits with 7 before it fetches anything, even with `--adopt`, and asks for the other tables by name. Another name for the folder lost, since `PREFIX/TABLE` would no longer always hold.

**Test.** The end of `week.TestATableInABucketThatNoSyncMadeIsRefused`.
