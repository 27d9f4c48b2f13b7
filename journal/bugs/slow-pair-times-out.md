# Writes time out while one node is dead and another takes seconds to sync

**Found by** a model-run tester. It is open, and no fix was tried.

**How it shows.** Of three nodes one is off, and another takes 4 s for each sync. Writes get 504, with an unknown outcome. None that is acknowledged is lost.

**Cause.** Every commit then needs the slow disk. We suppose that it waits for several syncs in turn, which pass the node's 10 s, but did not trace it.

**Test.** `whole.TestAWriteIsAnsweredWhileOneNodeIsDeadAndAnotherTakesSecondsToSync`, which is expected to fail.
