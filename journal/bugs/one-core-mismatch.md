# Reads and exports differed from a replay on one core

**Found by** [a one-off check](../fault-runs.md) of release 0.1, with 600 writers of hot keys on one core.

**Cause.** The likely cause was in the check: it left out transactions whose outcome the writers never learned. That had been shown only for a record from two cores.

**What was done.** A model-run test repeated the case at `4dc95b4`, with five nodes, the writers and the checker all on one core. It settled every doubt, by the idempotency key or by a row that only that transaction writes.

| Run | Transactions | Settled from doubt | Commits | Reads | Exports | Differences |
|---|--:|--:|--:|--:|--:|--:|
| 150 s, 16 kills and pauses | 35,925 | 25,646 | 27,391 | 17,286 | 38 | 0 |
| 100 s, no faults | 21,305 | 15,562 | 12,336 | 13,859 | 34 | 0 |

Over 70% of the transactions were in doubt at some time, and many of those had committed, so a replay without them cannot match. The checker caught all planted lies about rows and exports; of 22 in all, it missed one about a schedule.

**Fix.** None was needed. Release 0.1 itself was not run again.
