# Restoring into a table that still existed gave a mixture

**Found by** a model-run test of loading.

**How it showed.** The restore recipe was run on a table that had not been deleted. Both commands succeeded, and the table held the backup's rows beside later ones, among them half of a transfer.

**Cause.** `tables create` accepts an equal table, `load` only puts rows, and the recipe did not say to delete the table first.

**Fix.** A `.zst` file from `pull` [now names its table](bug-cut-zst-backup-loads.md). When it is loaded into a table of that name, `load` counts the table's rows, and refuses before it writes if they are more than the backup's. If the table has some rows but no more, it counts again afterwards,
and fails if there are then more. `--merge` turns that off. The recipe deletes the table first.

**What was weighed.** Making `tables create` fail on an existing table would break every script that makes sure of its tables at each start. Refusing any table that is not empty would stop the second try of an interrupted restore, which the manual calls safe.

A test of the fix found that `pull -o - --zstd` wrote no such frame. It does now.

**What is left.** If later deletes hide later inserts from the first count, the mixture is reported only once it has been made. A `writer` key cannot count rows, and gets a note. A plain file does not say that it is a backup.

**Test.** `load.TestABackupDoesNotMixWithLaterRowsUnasked`.

**Cost.** A restore pins one or two instants for a moment, and needs the cluster to admit an export.
