# Tests that excused too much, or did not run

**Found by** a model-run review of the tests and their history.

**How it showed.** Nothing failed, which was the trouble. Bugs that take one ordinary fault, or none, had passed the fault suite for a whole release.

| Weakness | Cause | Fix |
|---|---|---|
| Any exit 3 of `pull` passed if a disk was full during the copy. | A full disk may end an export, and the check did not ask why it had ended. | The command's last message must give the reason `budget`. Earlier lines do not count, since they may tell of an earlier run's export. |
| Any `budget` end passed if the export had a budget. | The check had no model of `held_bytes`. | The replay adds up, as NDJSON, the export's rows that transactions sent before the 410 went on to replace. That is an upper bound, and it must exceed the budget. |
| The flood at the least memory limit had 48 clients. | 8f3c65b had cut them from 128. | It has 128. |
| The tests of full disks and of upgrades could skip in CI. | They skip without the right to mount, or without the history. | With `CI=true` they fail. So does the run of every kind of fault, if it left out the full disk. |
| CI never ran `TestEveryFlood`. | It was written to give figures, though it also checks memory and balances. | `.ci/run` runs it last and alone, with floods of 3 s. |

## What the suite had never tried

Each addition was run against the binary of 4dc95b4.

| Addition | On 4dc95b4 |
|---|---|
| `fail-in-repair` empties a node's disk, and kills or stops the node after its first one to six copies, five times over. | In the one run, two ranges never came back: [rebuild-interrupted](rebuild-interrupted.md). |
| Three admins each create and delete one name in turn, with an `Idempotency-Key`, and after half of the changes send the one before again. | 25, 27 and 37 wrong answers in three runs. That release ignores the header on these calls, so this shows that the check works, and not that it would hit the narrow moment of [delete-runs-twice](delete-runs-twice.md). |
| A ledger has sparse columns of invoice numbers, UUIDs and times, and grows at its end while it is copied. | `pull` panicked: [pull-panics-on-nulls](pull-panics-on-nulls.md). It takes 15 million appended rows to show [appended-rows-block-last-piece](appended-rows-block-last-piece.md), and the suite adds thousands. |

The admins need no search and no reads. Each owns its name, so a creation must get 201 and a deletion 204. A copy that is applied late makes the next change get 200, 409 or 404.
Lists would have been a weaker witness, since a node's view of the catalog may lag.

**A wrong guess.** We expected the ledger alone to show the panic, and the old `pull` copied it without trouble. The suite splits ranges at 128 KiB to have many of them, so its pieces
have at most 32 KiB, and the decoder takes that much as one batch. A batch of only nulls was then a piece of only nulls, which has no pattern. No table could have shown the bug at that size.
`TestPromisesHoldWithLargePieces` splits at 4 MiB, and with those flags the old `pull` panicked within 16 s.

**Tests.** `history.TestOnlyAFullDiskMayEndThePullCommandsExport`, `history.TestABudgetEndsAnExportOnlyOnceItIsPassed` and `history.TestAChangeMustFindWhatTheOneBeforeLeft` hold the check to these rules.

**What is left.** During a full disk, any export may still end with `budget`, since the last levels of the disk guard end them all. No cause is asked of an export that ends between two tries of its POST.

**Cost.** CI takes about five minutes longer, three of them for the floods. The new kind of fault changes the order in which a seed deals every kind, so the journal's earlier seeds repeat only with `--faults`.
