# A range that is down stops a whole backup

This bug is open, and no fix was tried. It was noted [when backups were built](../backups.md#what-is-left).

**How it shows.** While a range has no majority, a backup gives up with "could not pin an instant". It saves nothing, even of the tables that serve.

**Cause.** A backup begins with one snapshot of every table, which needs all of their ranges.

**Test.** `whole.TestABackupSavesTheOtherTablesWhileARangeIsDown` stops two of five nodes, and checks that one table is down and that another serves. It expects a backup to save a part of the latter, though the backup may still fail. Once the nodes are back, the same call must save that part.
