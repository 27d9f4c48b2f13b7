# An overload lowers what commits, and reaches other tables

**Open.** Past its capacity, a cluster should commit at least 90% of it, and a busy table or row should take nothing from others. A model-run tester **found** the first three bugs, each in 3 of 3 runs, and saw no loss or wrong answer.

| Bug | How it shows | Cause | A trial patch |
|---|---|---|---|
| Wide rows collapse | Transfers between rows of 100 KB, offered at four times capacity, commit at 14 to 23% of it. At 2.5 times they reached 36% and 70%. Rows of 10 KB hold. | A transaction learns that its stored rows pass 64 KiB from a logged prepare, for which replicas load them. Only then does it wait for room, for 2 s, and get 429. The wasted prepares slow those that hold the room. | Taking the room first gave 71%. |
| A busy table refuses all | With `--memory-limit 1GiB` and six overloaded rows, a third of an idle table's reads and writes get 429. With 8 GiB none does. | The limit on calls shrinks with memory, to 1,024, but `mostWaiting` stays 4,096. Waiting writes take every place. | Scaling those bounds left no failure. |
| Failing conditions starve adds | A row takes 1,000 adds a second, in 4 ms each. Beside 250 conditional writes a second, of which 97% fail, their median is 2 to 3 s, and 13 to 21% are refused. | A prepare contends for the row before it checks the version. An outdated write so aborts younger adds, and drains older ones. | Checking first gave 5 ms. It changes how logs replay, so it needs a cluster version. |
| No recovery after a restart | In our own nights on machines, all nodes restarted under a load that kept them 72 to 78% busy. Reads failed for 25 to 60 s, and writes had not recovered after 100 s. | It has not been traced. | None. |

[The backlog after a stall](backlog-after-stall.md) and [starved cores](starved-suite.md) have their own entries.

**Tests.** `txn.TestTransactionsOnWideRowsThatAreRefusedForRoomCostReplicasNothing`, which shows the first bug's cause, and `whole.TestWritesThatWaitForHotRowsLeaveRoomForReadsOfAnotherTable` are marked as expected to fail. The others have no test yet.
