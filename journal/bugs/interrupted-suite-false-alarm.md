# An interrupted run of the fault suite reported wrong reads

**Found by** a run with wide rows and a memory limit of 512 MiB that `timeout` cut off. It reported that point reads were not linearizable. Its record was lost, and the whole run held when it was repeated.

**How it showed.** We cut off six more runs with `timeout`. One reported wrong reads, and one wrong exports. We then shortened the suite's last waits, and sent SIGTERM to its process group within 5 s of the start of a fault. Twelve of 16 such runs reported wrong reads.

**Cause.** There were two, both in the suite.

1. `timeout` and Ctrl-C signal the whole process group, so the nodes stopped too. The clients could then not settle the transactions that were in doubt.
2. The check left those transactions out of its replay, and still held every answer to that replay. Some had committed, and had been read.

In one record, the first attempt at a transaction timed out during a partition, and the nodes stopped before a repeat was answered. It added -32, 21 and -30 to three rows.
Those were the only rows with wrong reads, and each was off by just that much. The alarm needs a commit whose answer is lost, so a signal between faults seldom raises it.

**Why we do not blame the store.** A separate program looked for unsettled transactions that explain every value read in the 13 records with wrong reads. It explained every row of 11 records, and never needed two timestamps for one transaction.
In the other two it explained all but the hottest account, which needed more transactions than it tried. On a closer look, each step in that account's difference was a sum of unsettled adds. With so many to choose from, that is weak evidence.
So we also sent SIGTERM to all seven nodes at once, 18 times under the suite's load, often with one node paused or killed. We started them again each time, so that every transaction was settled. The old check found no breach in 229,000 operations.
We cannot examine the first record, so it is only likely that it had the same cause.

| Run with `--wide` and `--memory-limit 512MiB`, on four crowded cores | Result, by the old check |
|---|---|
| Seed 90316, the four faults of [the earlier runs](../memory-limit.md#wide-rows-under-faults), whole | Every promise held in 139,000 operations. |
| Seeds 70103 and 11, seven faults each, whole | Every promise held in 352,000 operations. |
| Seed 90316, dealt from every kind, and ended after 15 faults by a signal to the suite alone | No answer was wrong in 115,000 commits and 509,000 reads. Work without the export nodes [took over 90 s](starved-suite.md) twice. |

**Fix.** On Linux, the suite's nodes and its `pull` each have a process group of their own, and still die with the suite. So an interrupted run settles its transactions, and is checked in full.
Of 16 runs that were then interrupted, each in another kind of fault, 15 held. The other failed its cleanup, because a fault that was cut short as it began did not release one of its exports. It does now.

A transaction that stays unsettled still fails the run. But an answer that differs from the replay is now counted as *not judged* if it came after such a transaction was sent to its row, or for an export, to its table.
A read of a version that is too old is still reported. A record in which every transaction was settled is judged as before.

**Test.** `history.TestATransactionThatWasNeverSettledIsNoWrongAnswer`, `history.TestALieIsCaughtBesideATransactionThatWasNeverSettled` and `TestARunThatIsInterruptedStillSettlesAndChecksEverything`. The release of the export was checked only in a one-off run.

**Cost.** None for the product. A run that has failed for an unsettled transaction may not name a wrong answer from that transaction's rows.
