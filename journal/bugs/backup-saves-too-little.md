# A backup saves less than it could, and cannot free its own room

**Open.** Model-run testers **found** these. Each fails with an error, and loses no stored instant.

| Bug | How it shows | Cause |
|---|---|---|
| A source blocks the partial backup | Two of five nodes die, so 3 of 16 tables are down. Beside a followed source, none of the other 13 is saved (3 of 3). | The partial backup asks for an ordinary snapshot, which may not mix a source's tables with others. |
| A full location is never pruned | The volume fills under `--keep 1h`. Restarted with `--keep 3s`, the backup freed nothing and stored no instant in 30 s (3 of 3). | The pruner hears only of stored rounds, and only a stored round records what may go. |
| It needs the right to delete | In a bucket that refuses deletions, a backup of one instant exits before it stores a row. If only existing objects are protected, it is whole but exits with 1 (2 of 2 each). Continuous backups only warn. | It deletes a shard's mark that does not exist, and later its plan, and fails at either refusal. |

**Tests.** `whole.TestABackupSavesTheTablesThatServeBesideASource` is marked as expected to fail. The others have no test yet.
