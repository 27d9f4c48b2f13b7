# An idempotency key of spaces was no key

**Found by** a model-run test of the clients.

**How it showed.** Three calls of `CommitWithKey` with the key `"  "` applied one transaction three times.

**Cause.** The client refused only the empty string. HTTP drops the blanks around a header's value, and a node takes an empty value for no key.

**Fix.** The client refuses a key that has only spaces and tabs, for transactions and for exports.

**Test.** `client.TestABlankIdempotencyKeyIsRefused`.

**Cost.** None.

**On the nodes.** The released client can still send such a key, so a node refuses one with 400, in a plain request and on a stream (`api.TestABlankIdempotencyKeyIsRefused`).
