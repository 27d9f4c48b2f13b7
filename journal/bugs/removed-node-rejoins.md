# A node that was removed while it was down joined again

**Found by** a model-run test of the operator's tools.

**How it showed.** Node 4 was stopped and removed. When its machine booted, it set its data aside, joined as node 5, and was given live data.

**Cause.** The meta group forgot a removed node altogether. A node knew that it had been removed only from the last catalog in its memory, and took any other dismissal for damage.

**Fix.** The meta group keeps the ids of removed nodes, and says so to one that sends a heartbeat or asks to be rebuilt. That hangs on a new flag of `Forget`, so an old log replays as it did.

**The same code trusted a range map that lags.** A node was forgotten, and exited, as soon as the map showed no replica on it, though it might just have become a voter. A node that is up must also report
that it holds nothing, and no move to it may be under way. This was found by reading, and never shown.

**`nodes remove` also waited for ever** when the replicas had nowhere to go. It fails after 30 s without progress if fewer than three other nodes are up with room, and after 10 minutes otherwise. The draining goes on.

**Test.** `TestANodeThatWasRemovedWhileDownStaysOut`, `control.TestALeaverIsForgottenOnlyWhenItIsEmptyAndIsThenKeptOut` and `cli.TestARemovalIsWaitedForOnlyWhileItCanGoOn`.

**Cost.** A few bytes of the meta group's state for each removal. A removal ends only when the node has deleted its replicas. A node that an earlier release removed is not on the list.
