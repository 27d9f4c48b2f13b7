# A node repeated a DELETE at the next meta leader

**Found by** a model-run test of the core, and separately by a model-run check of clients' records, which saw an admin's change applied twice 43 times in 993 faults.

**How it showed.** A table was deleted, and made again by someone else before the DELETE was answered. The meta leader stopped, and the new table went with its acknowledged rows. If nobody had made it again, the DELETE got 404 for a table that it had deleted, and no audit line.

**Cause.** `control.Client.Call` repeats any request whose answer is lost, and a leader that was deposed while it waited for the nodes said "ask elsewhere" of a command that it had applied. The command had only a name. Keys, schedules, creations, drains and snapshots went the same way. When no leader was found in time, the answer was 503, which promises that nothing changed.

**Fix.** Every admin's change carries an [id, a key and a date](../at-most-once.md), and the meta group keeps its result. The leader looks for that result before anything else can refuse the repeat, such as too few nodes being up.
A deposed leader says whether it had begun. If any copy may have been applied and no result comes, the answer is 504, and the audit line is written with `"outcome":"unknown"`. Creating and deleting an export follow that rule too.

**Test.** `TestADeletionIsNotMadeAgainAtTheNextMetaLeader`, `meta.TestARepeatGetsTheFirstResultHoweverLate`, `meta.TestARefusalStandsIfAnotherDuplicateMayFollow`, `control.TestAChangeThatMayHaveBeenMadeIsNotCalledRefused` and `api.TestAChangeThatMayHaveBeenMadeIsAudited`. The first uses a key, because [a table's name](recreated-table-stale-node.md) is not free until that wait is over.

A node that crashed between the change and its answer still [wrote no audit line](crash-loses-audit-line.md).

**Cost.** New fields and two kinds of record in the meta group, which are part of format 3. Some answers that were 503 are 504.
