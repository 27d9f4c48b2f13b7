# A recent nginx's repeat of a DELETE is told that nothing changed

**Found by** a model-run test of the fix for [a denied deletion](nginx-repeat-denies-deletion.md).

**How it showed.** Behind nginx 1.31.1 with only its addresses set, a DELETE that had deleted its table got the next node's 503, or 404 if it had no id. The documented configuration held.

**Cause.** The fix knows a proxy by a forwarding header or by HTTP/1.0. We took HTTP/1.0 for nginx's default, which is true of the 1.22 that the tests run, and not of 1.31.

**Fix.** Every DELETE gets 504 in place of 503 and 429, with the same `Retry-After`, so that answer needs no guess. We thought of sparing requests whose `Host` is the node's own address, but a proxy can send that too.

`Host` does serve for the 404. A bare deletion that follows an unanswered one gets 504 if it may have come through a proxy, which now includes any request that is not addressed to the node itself.
Giving that to every caller would turn the 404 of [two overlapping deletions](two-deletes-both-succeed.md) into a 504 with no fault at all. A repeat that follows an answered deletion [still gets 404](bare-delete-repeats.md).

**Test.** `api.TestADeletionThatAnUnmarkedProxyRepeatsIsNotDenied` and `api.TestADeletionThatIsNotAddressedToTheNodeCountsAsProxied`.

**Cost.** During an outage, a deletion has an unknown outcome even if no node took it. A program that repeats only after 503 must learn to do so after 504.
