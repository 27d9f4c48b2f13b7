# The status page names no outage of the meta group

**Found by** a model-run tester.

**How it showed.** With two of three nodes killed, the page kept a dimmed "3 of 3", and named no cause or remedy.

**Cause.** The page has an API key, which no node can check without the meta group.

**Fix.** A node's 503 itself shows that it is out of touch with the meta group. The page now lists that as an outage, hides the figures that it can no longer vouch for, and points to `status --secret-file`.
It does not name the nodes that are awaited. That would mean putting the cluster's secret in a browser, or trusting a key that may have been deleted.

**Test.** `e2e.TestStatusPageInAnOutageOfTheMetaGroup`.

**Cost.** The charts cannot be seen during such an outage.

A download that was killed still showed as running for 20 s, which was [fixed later](killed-download-shows-running.md).
