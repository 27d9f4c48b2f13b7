# The Go client forgot a commit that was in doubt

**Found by** a model-run reading of the fix for [a commit that was applied twice](settling-commit-applied-twice.md).

**How it showed.** An application repeats `CommitWithKey` until its commit is settled, as the manual says. In a test that aged the doubt, a call after an hour sent the transaction as if it were new, when the cluster would have dropped its outcome.
It would then be applied twice, or be denied with `ConditionFailed`. A call that began while the first was still running did not know of it either, and had nine minutes of its own. And a repeat that met only 503s returned `Unavailable`, although the client knew that the commit was in doubt.

**Cause.** A doubt was recorded only when its call ended, was dropped after an hour or after 100,000 others, and did not affect the error.

**Fix.** All calls for one transaction share one record, from the first call's start until it is settled, or until they have all ended with nothing sent. While that record stands, every error that settles nothing is an unknown outcome.

**Test.** `client.TestACallThatSettlesACommitCountsFromItsFirstSend`, `client.TestACallThatOverlapsTheFirstCountsFromItsFirstSend` and `client.TestNoRepeatDeniesACommitThatIsInDoubt`.

**Cost.** About 200 bytes for each commit that is never settled, for the life of the client. Any bound on that would bring the bug back. Each commit also hashes its body.
