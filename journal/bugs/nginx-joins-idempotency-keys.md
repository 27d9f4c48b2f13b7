# A repeat through nginx had another id

**Found by** a model-run test of the fixes for [repeats](../at-most-once.md), which had caused it.

**How it showed.** The manual's `api` function was called twice with `-H 'Idempotency-Key: k'`, through the documented nginx, and the transaction was applied twice. That was so with nginx 1.31, and not with 1.22.

**Cause.** The function added a random id of its own. A node took the first of the two lines, but newer nginx joins them.

**Fix.** The function adds an id only if its caller gave none. Taking the id from a variable was tried first, but left the natural `-H` as unsafe as before. A node refuses a request that has several, so the habit cannot form where there is no proxy.

**Test.** `api.TestSeveralIdempotencyKeysAreRefused`.

**Cost.** A program that sent the header twice gets 400.
