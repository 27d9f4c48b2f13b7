# A purge ends an export

**Open.** `rows delete` [promises](../../docs/purging.md) to end no export. Room for history should be reserved, in bytes, before a write takes it. A model-run tester **found** three ways in which the export gets 410, with the reason `budget`, and its instant is lost.

| Trigger | How it shows | Cause |
|---|---|---|
| Wide rows get a small `update` after the export began | The purge never waits. History goes from 0 to 62 MiB of `--export-disk-bytes 64MiB` (4 of 4). | `afford` charges nothing for a row that is later than the instant. But its undo record has only the changed cells, and the deletion files all the rest. |
| A wide column is dropped after the export began | The purge passes the export's own budget (4 of 4 with rows of 28 KB, and 1 of 3 with 3 KB). | `afford` measures by the present columns, and history keeps the dropped ones. |
| Sixteen purges run side by side | With rows of 28 KB, a budget of 20 MB is gone in about 3 s (6 of 6). Eight took 19.96 MB, and one stops at 9.8. | Each step takes a quarter of the room, by a usage that lags by 2 s, and nothing is reserved. |

By reasoning, the same allowance fails to guard the disk's reserve. [Soft budgets](soft-budget.md) and [the disk's limit](disk-limit-gives-way.md) have their own entries.

**Tests.** `whole.TestNoPurgeEndsAnExport` shows the last two, and is marked as expected to fail. The first has no test yet.
