# An export node made a late copy of a transaction look new

**Found by** a model-run test of the core.

**How it showed.** A transaction with an `Idempotency-Key` and no date reached an export node, and the end of its body was held up for 3 s. Its client committed it at another node. The table was deleted and restored, and the first copy was then applied to it.

**Cause.** The export node passed on only the client's own date. Without one, the storage node took the age from when the export node had sent the request.

**Fix.** The export node passes on when the request reached it, in `Tidemark-Arrived`. Using `Tidemark-Sent` for that would have made the transaction count as dated, and its outcome would have been kept for 12 minutes in place of a day.

**Test.** `api.TestAForwardedTransactionKeepsItsAge`.

**Cost.** One header between nodes.
