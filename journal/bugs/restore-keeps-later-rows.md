# Restoring into a table that still existed gave a mixture

**Found by** a model-run test of loading.

**How it showed.** The restore recipe was run on a table that had not been deleted. Both commands succeeded, and the table held the backup's rows beside later ones, among them half of a transfer.

**Cause.** `tables create` accepts an equal table, `load` only puts rows, and the recipe did not say to delete the table first.

**Fix.** The recipe deletes the table first. Besides that, `load` refuses a copy of the table itself, before it writes, if the table has a key that the copy lacks. It reads an export of the table beside the file, since both are in key order.
`--merge` turns that off. It knows a copy because a `.zst` file from `pull` [names its table](cut-zst-backup-loads.md), or because the file has the length and the checksum of an export that the cluster lists. The second way covers plain files and the backups of earlier releases.
If the table had rows, it may be in use, so they are counted again afterwards.

A `writer` key may not export. It can now ask for a table's count, and restores only into an empty table.

**What failed.** The first fix only compared counts. Later deletes then hid later inserts, and the mixture was reported after it had been made. A writer got only a note, and `pull -o - --zstd` did not name the table.

A later test of the clients found that `--dry-run` approved a restore that would be refused, and that a writer's second try was told to delete a table, which a writer may not. A dry run now compares too, and the message names `--merge`.
A test of the operator's tools found that a cluster of an earlier release cannot count, so a restore there stops and names `--merge`. That was left, since a way round would serve only old nodes.

**What was weighed.** Making `tables create` fail on an existing table would break every script that makes sure of its tables at each start. Refusing any table that is not empty would stop the second try of an interrupted restore, which the manual calls safe.
Refusing every writer would have needed no new call, but would stop a load into an empty table that release 0.2's manual shows.

**What is left, and why.** A copy that does not name its table is not known in a pipe, to a writer, or once 64 later exports have ended. No rule on its bytes can help. The interface fixes an export's bytes, and `id,n`, `1,100`, `2,0` is both the export of one table and
an ordinary file that updates two rows of another, which has to load and keep the other rows. Only the user knows which is meant, and says so by deleting the table.

**Test.** `load.TestABackupDoesNotMixWithLaterRowsUnasked`, `TestAWriterRestoresOnlyIntoAnEmptyTable` and `e2e.TestNoCopyOfATableIsMixedWithItsLaterRows`. `load.TestRestoringAnOldPlainCopyMakesNoMixture` shows what is left.

**Cost.** A restore into a table that has rows needs the cluster to admit an export, downloads the rows, and reads the file once more. An admin's load of any file lists the exports. A writer's second try at a restore needs `--merge`.

**Since replaced.** The user now says which is meant, with [`load --replace`](../hidden-tables.md). The guess and the comparison are gone; `3d4643c` has them.
