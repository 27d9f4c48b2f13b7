# Writes and pins took over 2 s while only export nodes had faults
The known causes in the product are fixed. [On eight cores and a tmpfs](../fault-runs.md#on-eight-cores) the suite passes, and CI makes the check.
On three cores the suite broke this check with no fault at all. On six it broke it a few times in a run, and far more often while the disk was slow. That is still open, as part of *starved-suite*.

**Found by** the fault suite, in [the last check of release 0.4](../fault-runs.md#the-last-check-of-release-04). [The later runs](../fault-runs.md#the-wait-for-export-nodes) are listed there too.

**How it showed.** Two runs broke "no write or pin waits for an export node" 11 and 23 times. Only four breaches of each were printed. The suite now prints 30, and keeps all in `breaches.txt`.

## What is not the export nodes' doing

**Too few cores.** A control, whose fault did nothing, broke the check 878 times in four minutes on three cores. The median read took 43 ms, and the median write 0.2 s. On six cores they take 9 and 40 ms.
The suite writes each of its 32 registers about ten times a second, a third of those with `if_version`. At 0.2 s a write those rows are nearly always locked. Of 198 writes that took over 2 s in the control's first part, 196 had a register.
`whole.TestWritesThatFightOverRowsKeepTheSuitesLimitWhenRoundsAreSlow` shows this with delayed packets and no export node, and is expected to fail: about 220 of its 300 writes are late or refused.

**A slow disk.** In one run all 428 breaches fell in 14 s during which a separate program's sync of one block took 100 to 220 ms, and not 3. Reads stayed at 10 ms. Other jobs shared the disk.

## The product's own causes

| Cause | Fix | Test |
|---|---|---|
| A client that timed out during its pin's seal, and asked again, waited for a whole second pin. | A pin that ends answers the repeats in the queue. | `control.TestARepeatThatMissesItsFirstTrysPinWaitsForNoOther` |
| A pin kept its turn while it was sealed, so a request waited for the whole pin of each table ahead of it. | It leaves its turn at the cut, and only its own tables wait for it. | `control.TestOnlyPinsOfOtherTablesBeginWhileOneIsSealed` |
| Requests for two tables, and one for both, made three pins. | The oldest shares the pin of a later one that covers it. It does so only once, and not if that one has a slow table. | `control.TestRequestsShareThePinOfALaterOneThatCoversThem` |
| A request went on gathering, for up to 1.2 s, while any others came, even for other tables. | Only those that could share its pin count. | `control.TestARequestDoesNotGatherWithThoseOfOtherTables` |
| Storage nodes that were held near their lowest pace refused every export and snapshot with 429. Taking over an export node's work can bring them there. | They refuse only a slice, or an export that would not be safe at that pace. | `control.TestCrowdedStorageNodesRefuseOnlyWhatTheirLowestPaceMightNotFinish` |
| The governor was charged only for bytes, so hundreds of small pieces passed at once when the export nodes died. The median write then doubled for two seconds. | A storage node also charges 1 ms for each piece that it makes. That is a rough figure from a profile. | `export.TestAStorageNodePacesPiecesHoweverSmallTheyAre` |
| Admission refused a pin for 1.3 s while an export node was suspended. It took the rate during the takeover for the cluster's capacity. | For a minute after an export node goes or comes, downloads count as unmeasured, unless the cluster was refusing exports already. | `control.TestNoExportIsRefusedForTheRateWhileAnExportNodesWorkIsTakenOver` |
| A transaction that met its table's deletion and creation asked its other tables for an earlier outcome once for each refusal. On six cores, writes to that table were most of those that took over 1 s. | It does not ask again at the same keys and columns, unless the refusal must be recorded. | `api.TestATransactionThatMeetsItsTablesCreationLooksForAnEarlierOutcomeOnce` |
| A transaction got 503 just after its table was created again. | [That has its own page.](tables-keep-changing.md) | |

We did not measure these apart. We found the 429 by reading the code for the refusal in release 0.4's run, and no later run met it.

## Every refusal

We listed each 429 and 5xx in the control and in two runs of seed 5, but for those of a struck node and those during a fault of storage nodes. There was no 503 in those.

| Answer | Control, three cores | Three cores | Six cores | Cause |
|---|--:|--:|--:|---|
| 429, more transactions are waiting for its rows | 0 | 5 | 0 | The limit on the wait for locks. |
| Unknown outcome, the table was created again | 17 | 15 | 0 | The node said 409. In those that we read, the Go client had used up its second of retries, and another call for the transaction was in doubt. |
| Unknown outcome, there is no table | 3 | 3 | 5 | The node said 404, and the doubt is again the client's. The check allows for that. |

With the disk slow for minutes, there were 503s. One later run had 27 for transactions, of which 24 ran out of the node's 10 s, and three lacked a range's leader. So did one read of several rows. Admission refused 106 tries at a pin.

The errors of release 0.4's runs whose messages were not recorded cannot be traced any more.

## What did not help

On three cores we gave the nodes one thread each, two threads, the kernel's batch policy, and time slices of 0.4 ms. The median read stayed between 42 and 57 ms.
A profile has no part that could be dropped. The largest besides requests is compaction, at 7%. So passing there needs cheaper commits and reads.

One pin of all the tables that are wanted would be quicker still. We did not build it, since a stuck table would then hold up every other each time.

**Cost.** A storage node with no idle time makes at most 50 pieces a second, which matters only for very small ranges. The waves of two tables' pins can overlap.
In the minute of a takeover, a cluster can admit exports that its lasting rate would have refused. After that minute, one that is truly saturated refuses them, even if a lost export node is the reason.
