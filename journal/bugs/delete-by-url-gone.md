# Deleting an export by its URL got 410 once its key had gone

**Found by** a model-run tester that checked the rule that a URL ends with its secret, in 2 runs of 2. The independent checker counted 8 such answers in 100 s. No release had it.

**Cause.** Every route of a URL refused an ended export whose secret had ended too, but a deletion must get 204 however often it is repeated.

**Fix.** That deletion gets 204, and records nothing of what it says about the copy.

**Test.** `api.TestADownloadIsBrokenOffWhenItsSecretEnds`.
