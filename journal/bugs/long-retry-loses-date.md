# An admin's change lost its date after 10 minutes of retries

**Found by** a model-run tester, in the fix for [late-duplicate](late-duplicate.md). No release had it.

**How it showed.** `tables alter --retry-for 11m` met a stalled proxy. Its last tries had no date, and when the proxy delivered them, they dropped a column of a later table.

**Cause.** The Go client stopped dating any request once its reading of the time was 10 minutes old. A node refuses a transaction that has an id and no date, but takes most other changes as sent just now.

**Fix.** The limit applies only to transactions. An admin's change is remembered for good, so it never needed one. This costs nothing.

**Test.** `client.TestAnAdminsChangeIsDatedHoweverLongItHasBeenTried`.
