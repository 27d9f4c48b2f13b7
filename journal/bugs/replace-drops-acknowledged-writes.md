# A replacement discarded writes that had been acknowledged meanwhile

**How it showed.** All 20 writes that were acknowledged during a `load --replace` were gone afterwards. It exited with 0, and said nothing. The manual admitted this, beside the promise of no lost writes.

**The cause.** The load fills a hidden table, and the swap moves a name. Nothing compared the old table with what it was when the load began.

**The rule.** A swap is refused if its table has taken a write since the load began, unless the user has said that such writes may go. It holds for restores too.

## The options

These were reasoned, and only the last was built.

| Option | Why not |
|---|---|
| Compare the table's count and checksum before and after | A write can come between the comparison and the swap. It also misses a row that was changed and changed back. |
| Refuse writes for the whole load | A load of hours would be an outage of hours. |
| Fence the ranges at the end, and ask each for its highest write | Writes stop while the slowest range answers, and a fence must be lifted again if the leader that set it dies. |
| Carry the writes over to the new table | An `add` or a condition may mean nothing on the new rows. |
| **Order the table's commits against the swap in the meta group's log** | Chosen. Most commits pass through that log anyway, and so does the swap. |

## How it works

A load *watches* the table that it is to replace. A transaction on a watched table skips the one-round path, and names the table in its request for a commit decision. The first such commit ends the watch, and the swap is then refused.
If the swap is logged first, the transaction is aborted, and runs again on the new table. So the price is one more Raft round for single-range writes, until the first of them commits.

The hard part is the beginning, when coordinators have yet to hear of the watch. It counts as a revocation, so whoever gets a later timestamp hears of it. The table's ranges then bar earlier timestamps and wait for what is prepared, before the beginning is answered.
`meta.TestNoOrderOfEventsLetsASwapDiscardAWrite` tries every order of one load and two writers, and finds a lost write if any one of five rules is left out.

A meta recovery ends every watch, since it may have lost the entry that showed a write. A refused load is kept for an hour, so that hours of loading are not thrown away.
Before version 6, or while a range is down, nothing can be watched, and a replacement needs the flag.

**The tests** are that model, `whole.TestNoSwapDiscardsAWriteThatRacesItInAStorm`, `txn.TestAOneRoundWriteThatMissedAWatchAsksForAVerdict` and `meta.TestASwapIsRefusedOnceItsTableHasChanged`.

**A model-run tester** raced one put, update or two-table write against each of 324 replacements, while real nodes were killed and paused. Of 319 acknowledged writes, 251 were in the old table after a failed load, 68 reached the new one, and none was lost. A write during a slow pipe, or during the check of a large file, also counted.
