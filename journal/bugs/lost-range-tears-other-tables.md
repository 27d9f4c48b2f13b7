# A lost range tore transactions in healthy tables, and kept their rows locked

**Found by** a model-run test of the core.

**How it showed.** Transactions put a row in each of three tables. Two nodes lost their disks, which took a majority of only the first table's range. A healthy table could then not be exported. Once the lost table was deleted, a transaction was in one healthy table and not in the other.

**Cause.** One range, the anchor, decided the transaction. Only it could say whether an abort was safe, so other tables waited for it. Once its table had gone, they took that for proof of an abort, though some had been told of a commit.

**Fix.** No range decides a transaction that spans tables. After the prepares, every range logs a vote for the commit, and all of those votes together commit it. If anything goes wrong, the meta group decides, and its first verdict stands.
A range that is left alone needs only itself and the meta group: it votes for an abort unless it has voted, and asks for what it voted for. The two ways cannot disagree, since nobody asks for an abort if every vote is for the commit.
It does not matter how many ranges are lost, and the meta group is one whose loss stops everything anyway.

The anchor's table now has a receipt like the others, under the same key as before, so a repeat still finds an outcome that an earlier release recorded. The check for an overdue attempt has moved to the prepare, where the receipts are looked up.

**What failed.**

| Attempt | Why it failed |
|---|---|
| Answer only once every range has logged the commit. | It saved the acknowledged writes, and we have kept it. It did nothing for transactions in flight. |
| Have the anchor's surviving replica announce its decisions. | A follower hears of a commit only with a later message, so it lacks the very decisions that matter. |
| Tell one other range first, as a *witness* with a copy of the decision. This was built, and [repaired once](witness-down-tears-tables.md). | Another range could log the commit while the witness had no leader. Rows also stayed locked. |
| Wait strictly for the witness. We only designed this. | Two lost nodes often take ranges of two tables, so each table would need a witness, told in turn. And every witness would be one more range whose loss locks the others. |
| Have the meta group decide every such transaction. We only designed this. | It would put their whole load on the group that issues timestamps. |

We had also written that only the anchor can free the locks. That is true of two-phase commit, and we wrongly took it to be true of the problem.

**Test.** `txn.TestALostAnchorTearsNoTransactionInOtherTables`, `txn.TestALostAnchorLeavesNoLockInOtherTables`, `txn.TestTablesAgreeWithoutTheirCoordinatorOrEachOther`, and `TestARangeThatIsDownHoldsUpNoOtherTable` on real nodes.
The simulation has votes of both kinds overruled, and passed 1,200 seeds.

**Cost.** Such a transaction takes three Raft rounds and three entries in every range. Before, it took two entries in each, and three rounds, or four with a witness.
On three nodes that shared three cores with their clients, in three alternating runs of 3 s, the difference was lost in the noise. 64 clients made 2,470 to 3,020 commits a second over two tables before, and 2,260 to 2,930 after.
Over three tables they made 1,860 to 2,170 before, and 2,010 to 2,390 after.
Each attempt that a fault interrupts leaves a verdict of about 60 bytes in the meta group for good, since a range that needs it may be down for any time. The new command and record are part of format 3.

**A test that was wrong.** `TestARangeThatIsDownHoldsUpNoOtherTable` failed once, with 341 rows in the table that had been down and 345 in the two that were exported just after it.
It compared three separate instants while abandoned transactions could still commit. It now exports all tables from one snapshot, in which a torn transaction would still show.
The failed run's data was not kept, so that four such commits fell between its instants is an inference.
