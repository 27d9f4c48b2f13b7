# nginx repeated a DELETE at the next node

**Found by** a model-run test that followed up leads.

**How it showed.** A node crashed or hung between deleting a table and answering. nginx sent the DELETE to the next node, up to a minute later, which deleted the table that had been made meanwhile.

**Cause.** nginx takes DELETE to be safe to repeat, and the request had no id.

**Fix.** The documented configuration gives a DELETE that lacks an `Idempotency-Key` nginx's own request id. That keeps failover, which `proxy_next_upstream off` would lose.

nginx's defaults are covered as far as they can be. The meta group marks a bare deletion as unanswered, and its node clears the mark just before it answers. The same key's next bare deletion of that name within 10 minutes counts as the repeat. It gets 504 if the name is in use again. At first it got 204 if the name was free, which [was wrong](two-deletes-both-succeed.md).

**What failed.** At first *every* bare deletion of the name was refused for those 10 minutes, with the advice to send an id. The fault suite broke on that at once. A mark had been left behind, and a program that knows nothing of ids could not delete its table for the rest of the run. So only one is refused.

We also thought of refusing any bare deletion of a name that had lately been made again. That would break every script that makes and drops a table in a loop.

**Test.** `meta.TestABareDeletionThatWasNeverAnsweredIsNotMadeAgain`, and `TestARepeatedOrHeldDeleteSparesTheNextTable` for bare deletions that were answered. With a node hung for 60 s behind nginx's default repeats, the DELETE got 504 and the new table stayed.

**What is left.** A bare repeat still deletes a successor if the node dies after clearing the mark, or if its client sends it again after the 504.

**Cost.** A bare deletion takes one more round in the meta group. After a fault, one bare deletion that was really new may get 504.
