# A request for pieces panicked while the meta group had no leader

**Found by** a model-run test of the fix for [exports that ended while they were told 429](idle-while-429.md), which caused it.

**How it showed.** A request for the pieces of an export that the node had not heard of got a closed connection in place of 503. The node lived.

**Cause.** A failed refresh set the call's view of the catalog to nil. That was harmless until the fix looked at the view after the handler had failed.

**Fix.** A call keeps its view if the refresh fails.

**Test.** `api.TestWithoutAMetaLeaderKnownExportsAreDescribedAndOthersGet503`.

**Cost.** None.
