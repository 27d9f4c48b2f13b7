# A transaction took one more round for each recent replacement

**Found by** a model-run tester.

**How it showed.** After 60 runs of `load --replace` within 12 minutes, the median write with an id took 80 to 118 ms, against 7 ms. The manual allows for one more Raft round.

**Cause.** The transaction asked each replaced table for its outcome in turn.

**Fix.** It asks all of them in one round, and goes back, oldest first, only to those that have an outcome or did not answer. The mark that it leaves in a later table hides no outcome in an earlier one, since every retry asks them all.

**Cost.** Each replaced table still logs an entry.

**Test.** `txn.TestAllReplacedTablesAreAskedInOneRound`.
