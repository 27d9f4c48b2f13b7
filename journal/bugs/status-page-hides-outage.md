# The status page names no outage of the meta group

**Found by** a model-run tester.

**How it showed.** With two of three nodes killed, the page kept a dimmed "3 of 3", and named no cause or remedy.

**Cause.** The page has an API key, which no node can check without the meta group.

**Fix.** This is open. The page now points to `status --secret-file`, warns of disks that have gone back, and shows a finished download as sent. Only the first of those is tested. Showing the outage itself would mean putting the cluster's secret in a browser, or trusting a key that may have been deleted.

**Test.** `e2e.TestStatusPageInAnOutageOfTheMetaGroup`, whose last check is expected to fail.

**Cost.** None.
