# A reader's or writer's key opened the next table of a deleted table's name

**Found by** a model's reading of the code.

**How it showed.** A key that was confined to one table read and wrote any later table of that name. So did a partner's, if the table had been made again before cluster version 4.

**Cause.** [The earlier fix](grant-outlives-table.md) spared those roles, because their empty list means all tables. Its upgrade ended only the grants whose names had no table.

**Fix.** From cluster version 5, a deletion turns the name in such a list into `NAME (deleted)`, which no table can have. A restore that leaves a table out does the same. The key's tag changes too.
A flag for "confined to nothing" lost: an earlier release's `backup` or `restore` would drop it, and so open every table to the key.

The upgrade ends a partner's grant if its table was deleted after the key last changed. It leaves readers and writers the tables that they have at that moment, since the manual had promised that their names stay.

**Cost.** A job that deletes a table and creates it again must update its confined keys, or use `load --replace`.

**What no rule can tell.** If such a partner's key has been changed or rotated since, nothing stored says whether that gave it the new table. It keeps the table, as its listing shows.

**Tests.** `TestAWritersTableEndsWithItsDeletionAndNoRestoreGivesItAnother`, `meta.TestDeletingATableEndsEveryPartnersGrantOnIt` and `meta.TestTheUpgradeEndsGrantsThatPassedToLaterTables`.
