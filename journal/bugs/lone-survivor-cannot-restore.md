# The last node could not tell the time

**Found by** a model-run tester.

**How it showed.** After the meta group had been recovered from one node, no restore could finish and no schedule could be created while any table was still lost.

**Cause.** Two clocks must agree unless the cluster has one node, and members that had been given up were counted.

**Fix.** They are not.

**Test.** `whole.TestTheMetaGroupIsRecoveredFromItsLastDisk`.
