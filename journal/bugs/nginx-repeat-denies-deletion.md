# A node said that nothing had changed, after nginx had repeated a deletion

**Found by** a model-run test of the fix for [nginx's repeats](nginx-repeats-delete.md).

**How it showed.** A node deleted a table and crashed before it answered. nginx sent the DELETE to the next node, which had no meta majority and answered 503. By the manual, that means that nothing has changed.

**Cause.** The id made the repeat harmless, but only a node that reaches the meta group can look the id up. Neither that node nor the client knew that there had been a first copy.

**Fix.** A DELETE that came through a proxy gets 504 in place of 503 or 429. A node knows such a request by `Via`, `Forwarded`, `X-Forwarded-For` or HTTP/1.0, which nginx speaks by default. The documented configuration adds `Via`.
Turning nginx's repeats off would have lost failover, and done nothing for its defaults.

**Test.** `api.TestADeletionThatAProxyMayHaveRepeatedIsNotDenied`.

That guess at proxies [proved wrong](new-nginx-repeat-denies-deletion.md), and every DELETE now gets the 504.

**Cost.** Behind a proxy, a deletion during an outage has an unknown outcome even if no node took it.
