# The retry of a key's creation was applied again after an upgrade

**Found by** a model-run tester.

**How it showed.** Release 0.3 created an admin key, which was then deleted. After the upgrade to 0.4, a retry of that request created it again.

**Cause.** A request's id is a hash of its settings. Release 0.4 added grants and an expiry to that hash, even where a request had neither.

**Fix.** A node first asks the meta leader for an outcome under the old id. Going back to the old hash would have lost the records of 0.4 instead.
Our first fix sent both ids in the command, and the tester's script still failed, since a new field must wait until the upgrade is finished.

**Cost.** Creating a key takes one more question to the meta leader.

**Tests.** `api.TestAKeyThatAnOldReleaseCreatedIsNotCreatedAgainByARepeat` and `meta.TestAnOverdueCommandThatAsksForNothingOnlyRecallsAnOutcome`.
