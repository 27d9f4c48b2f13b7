# A restore that was run again left a column null

**Found by** a model-run tester. The duplicate was found by a model's reading of the code.

**How it showed.** An operator stopped `restore --replace` at its warning about a dropped column, added the column, and ran it again with `--revive-columns`. It exited with 0, and the column was null in every row.

**Cause.** A restore took up its earlier hidden table before it looked at the request. That table lacked the column, and was to gain it as nulls. The refusal to revive a column was skipped in the same way.

**Fix.** From cluster version 5, every request is judged as if it were the first. A hidden table is reused only if it ends in the same rows as a new one would, which is so unless one of the backup's columns has been added since it began.
Beginning again after any change of columns was simpler, but would cost hours for a column that has nothing to do with the backup.

A duplicate of a request that began a table again would have used the same load id, and overwritten that load with one that has no table. The record of requests already stops such a duplicate, and the restore now refuses it too.

**Cost.** The table is sent again in that one case.

**Tests.** `whole.TestARestoreThatIsRunAgainDoesWhatItIsAskedNow` and `meta.TestARestoreThatIsRunAgainIsJudgedAfresh`.
