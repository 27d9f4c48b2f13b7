# A machine that was frozen with its clocks gave old answers

**Found by** reasoning, when [leases](leases.md) were moved to a clock that counts suspensions. The manual had only a warning.

**How it showed.** We built the node with a clock that a test can hold back, stopped a leader, wrote through the others, and resumed it with no time passed. It read a balance of 1 after 2 had been acknowledged,
and it answered 200 to a key whose deletion had been acknowledged. The same lease guarded timestamps. The test of those did not fail on the old code in its one run, so that part rests on reading. No real hypervisor was used.

**Cause.** Four things trusted a clock: reads, timestamps and [previews](../docs/architecture.md#transactions) under a leader's lease of 450 ms, and each node's catalog for 4 s.

**Fix.** There are no leases.

| What | What makes it safe |
|---|---|
| A read, a batch of timestamps, any call to the meta leader | A majority answers a heartbeat that left after the request came. Requests that reach the Raft goroutine together share one exchange. |
| A preview | It needs no confirmation. A leader previews only a prepare that it has applied itself. Any successor inherits that prepare, and reads none of its rows until the outcome is logged. If the prepare is not there, the commit goes through the log. |
| A key or a table that was deleted | The version of the last such deletion goes ahead of every frame between members. A read or a commit needs a peer's answer, so the node has heard of the deletion by then. It refreshes its catalog, and checks the key and the tables again before it answers or decides. |

Confirming previews too was the obvious way, and would have added a round trip to every transaction on several ranges. Asking the meta leader about the catalog for every read was the other obvious way.
It would have put that node in the path of all reads, and in a large cluster each would have waited up to 8 ms for its node's turn.

**What the change broke on the way.** Raft never answers a round that is open when the leader becomes the only voter. A lease's renewals had hidden that, so a change of members now begins a round of its own.
Raft also sends a probe at every answer to a heartbeat, which became one for each read of a range with a lagging follower. Only about one answer a tick may now do that.

**Calls that need no peer.** At first these still trusted the catalog for 4 s. A node that woke served an export over 5 s after its deletion, and a list refreshed its view but kept the key that it had found in the old one.
Every request that opens an export now asks the meta leader whether it is active, every refresh checks the caller's key again, and the status, metrics, profiles, ranges and splits refresh first.
A refresh would have served for downloads too, but it is a whole heartbeat, and a busy node would then send hundreds a second. So each request for bytes or pieces costs one small call to the meta leader and its round of confirmation, which we have not measured.
`api.TestAnOldViewServesNoEndedExportAndNoDeletedKey` fails without this.

Our first version answered 503 when the leader did not answer. It closed the hole, but stopped new requests for bytes during every election, and failed `TestADamagedNodeIsRebuilt`, which has a node serve its own replicas' bytes just after the others are killed.
So a request waits half a second for the leader, and then goes by the catalog. In four freezes by hand, two of them of the meta leader, all 128 requests that waited for the waking node got 410.

**What is left.** A node that wakes and gets no answer from the meta leader in that half second may serve an ended export for up to 4 s. A read can miss a deletion if every peer that it hears from has missed it too, and closing that would put the meta leader in the path of every read.
`TestAFrozenNodeThatWakesAloneServesNoEndedExport` and `TestTwoFrozenNodesRefuseAKeyThatWasDeletedMeanwhile` show these, and are expected to fail.
A download that was running at the freeze goes on until the next heartbeat, with the right bytes of its instant.

**Tests.** `TestALeaderThatWasSuspendedServesNoStaleRead` and `TestANodeThatWasFrozenWithItsClocksActsOnNothingOld` both fail without the fix. See also `replica.TestALeaderAnswersNoReadOnEarlierHeartbeats`,
`replica.TestReadsDoNotMultiplyProbes`, `ranges.TestACommitIsLeftToTheLogUnlessItsPrepareIsHere`, `transport.TestNewsArrivesBeforeAnyLaterFrameAndNeverFalls` and `txn.TestATransactionThatFailsItsCheckOnceItHasATimestampWritesNothing`.

**Cost.** A round trip between nodes for every read, and for every batch of timestamps. A stream's reader can no longer answer a read by itself, so that path is gone.
Builds from before and after ran at the same time on a busy 32-core guest, twice. The later one had some unrelated fixes too.

    tidemark bench --dev 3 --partners 0 --rows 100000 --reads 5000 --writes 1000 --warmup 3s --baseline 10s

| Baseline phase, two runs | Lease | Majority |
|---|---|---|
| Read p50, ms | 0.97, 0.72 | 2.22, 1.48 |
| Read p99, ms | 7.7, 7.7 | 12.3, 10.4 |
| Write p50, ms | 12.3, 8.8 | 12.9, 8.9 |
| Nodes' cores | 1.96, 2.41 | 3.11, 3.93 |

So a read takes twice as long over loopback, and at this light load the nodes use 60% more CPU, since few reads share an exchange. Between zones each read pays a real round trip.
Asking only one follower would halve the messages, but a read would then wait a tick whenever that one was slow.
