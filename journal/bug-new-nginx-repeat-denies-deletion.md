# A recent nginx's repeat of a DELETE is told that nothing changed

Still open.

**Found by** a model-run test of the fix for [a denied deletion](bug-nginx-repeat-denies-deletion.md).

**How it showed.** Behind nginx 1.31.1 with only its addresses set, a DELETE that had deleted its table got the next node's 503, or 404 if it had no id. The documented configuration held.

**Cause.** The fix knows a proxy by a forwarding header or by HTTP/1.0. We took HTTP/1.0 for nginx's default, which is true of the 1.22 that the tests run, and not of 1.31.

**What is left to try.** Answer 504 in place of 503 and 429 to every DELETE, and stop guessing at proxies. That changes the answer to direct callers too, so it needs the contract and its tests changed with it. It has not been tried.

**Test.** `api.TestADeletionThatAnUnmarkedProxyRepeatsIsNotDenied`, which is expected to fail.
