# An export could begin with no audit line

**Found by** a model's reading of the code.

**How it showed.** If the node that was asked died just after an export was made, no line said when, or from what address, it had been asked for.

**Cause.** The line was written only after the creation.

**Fix.** `export requested` is logged first, as `change begun` is for an admin's change. It has no id, which the other nodes' `export ended` gives.

**Test.** `api.TestWhoAskedForAnExportIsLoggedBeforeItExists`.

**Cost.** One more line for each request, including those that get 429.
