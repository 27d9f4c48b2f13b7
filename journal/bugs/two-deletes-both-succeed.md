# Two overlapping deletions both succeeded

**Found by** a model-run test of the fix for [nginx's repeats](nginx-repeats-delete.md), which had caused it.

**How it showed.** With no fault, two bare DELETEs of one table by one key both got 204, in 30 rounds of 30.

**Cause.** Until the first was answered, the second was taken for its repeat. Nothing tells the two apart.

**Fix.** While the name is free, the second gets 404, and the mark on the first stays. A client that has repeated its own request knows what that may mean. One whose proxy has repeated it does not, so a request that came [through a proxy](nginx-repeat-denies-deletion.md) gets 504, once. That is true in both cases.

**Test.** `meta.TestOnlyOneOfTwoBareDeletionsSucceeds`.

**Cost.** nginx's own repeat of a bare deletion gets 504 where 204 would have been right.
