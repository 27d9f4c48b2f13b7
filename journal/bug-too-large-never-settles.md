# A transaction that was too large never settled after a lost answer

**Found by** a model-run test of the [limit on the rows that a transaction replaces](bug-add-to-large-rows.md), which caused it.

**How it showed.** `load` replaced rows of 900 KB with short ones, and one connection dropped. It exited with an unknown outcome, where it would otherwise have halved the batch.

**Cause.** The new 413 is recorded under the idempotency key as the transaction's outcome. But neither the client nor the manual counted it among the answers that settle a doubt.

**Fix.** A node's `too_large` settles the call. It is either that recorded outcome, or follows from the request's bytes, and so was true of every earlier copy. A proxy's 413 still settles nothing.

**Test.** A case of `client.TestWhatSettlesATransaction`.

**Cost.** None.
