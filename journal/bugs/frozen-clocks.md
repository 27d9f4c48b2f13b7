# A machine that was frozen with its clocks gave old answers

**Found by** reasoning, when [leases](../leases.md) were moved to a clock that counts suspensions. The manual had only a warning.

**How it showed.** We built the node with a clock that a test can hold back, stopped a leader, wrote through the others, and resumed it with no time passed. It read a balance of 1 after 2 had been acknowledged,
and it answered 200 to a key whose deletion had been acknowledged. The same lease guarded timestamps. The test of those did not fail on the old code in its one run, so that part rests on reading. No real hypervisor was used.

**Cause.** Four things trusted a clock: reads, timestamps and [previews](../../docs/transactions.md) under a leader's lease of 450 ms, and each node's catalog for 4 s.

**Fix.** There are no leases.

| What | What makes it safe |
|---|---|
| A read, a batch of timestamps, any call to the meta leader | A majority answers a heartbeat that left after the request came. Requests that reach the Raft goroutine together share one exchange. |
| A preview | It needs no confirmation. A leader previews only a prepare that it has applied itself. Any successor inherits that prepare, and reads none of its rows until the outcome is logged. If the prepare is not there, the commit goes through the log. |
| A key or a table that was deleted | Every answer of the meta leader names the last version of the catalog that deleted one. A commit gets that with its timestamp, and a read joins the same batch. The node catches up to that version, and checks the key and the tables again before it answers or decides. |
| An export that has ended | Every call on an active export asks the meta leader for its state, and gets 503 if there is no answer in 4 s. |

Confirming previews too was the obvious way, and would have added a round trip to every transaction on several ranges.

**What the change broke on the way.** Raft never answers a round that is open when the leader becomes the only voter. A lease's renewals had hidden that, so a change of members now begins a round of its own.
Raft also sends a probe at every answer to a heartbeat, which became one for each read of a range with a lagging follower. Only about one answer a tick may now do that.

**Calls that need no peer.** At first these still trusted the catalog for 4 s. A node that woke served an export over 5 s after its deletion, and a list refreshed its view but kept the key that it had found in the old one.
Every request that opens an export now asks the meta leader whether it is active, every refresh checks the caller's key again, and the status, metrics, profiles, ranges and splits refresh first.
A refresh would have served for downloads too, but it is a whole heartbeat, and a busy node would then send hundreds a second. So each request for bytes or pieces costs one small call to the meta leader and its round of confirmation, which we have not measured.
`api.TestAnOldViewServesNoEndedExportAndNoDeletedKey` fails without this.

**Two attempts that were not enough.** We first kept the meta leader out of the path of reads, by sending the version of the last deletion ahead of every frame between members. Two frozen nodes of one range told each other nothing, and answered a deleted key.
No such scheme can work. Nodes that wake out of reach cannot tell that from a partition which has just begun, so each read must hear from somebody whom the deletion had to reach. A deletion must work while a range is down, so it can count only on a majority of the meta group.
The frames were removed. We also let a download wait half a second for the leader, and then go by the catalog, because a 503 at that point stopped new requests during every election. That served an ended export on a node that woke alone. Waiting out the election does both jobs.

**The same mistake elsewhere.** The description of an export went by the catalog when the leader was away. A deleted admin's key could delete another's export or list its pieces. A transaction on several ranges could answer `condition_failed` from a deleted table, since it fails before it has a timestamp. A row could get 400 by a deleted table's columns if the refresh failed. All now wait for the leader's word.

**A test that had to change.** The tests of rebuilt disks had a node serve an export after all others were killed, to show that the bytes were its own. That is the very answer which this fix forbids.
They now pause the node after it has asked, let the others confirm, and kill those before it goes on. It still never runs beside another node while it serves.

A download that was running at the freeze goes on until the next heartbeat, with the right bytes of its instant. If most of the meta group is frozen, [leases lose that time](clock-behind-revives-lease.md).

**Tests.** `TestALeaderThatWasSuspendedServesNoStaleRead` and `TestANodeThatWasFrozenWithItsClocksActsOnNothingOld` both fail without the fix, as do `TestAFrozenNodeThatWakesAloneServesNoEndedExport`, `TestTwoFrozenNodesRefuseAKeyThatWasDeletedMeanwhile` and `api.TestWithoutAMetaLeaderNoExportIsServedOrCalledActive`. See also `replica.TestALeaderAnswersNoReadOnEarlierHeartbeats`,
`replica.TestReadsDoNotMultiplyProbes`, `ranges.TestACommitIsLeftToTheLogUnlessItsPrepareIsHere` and `txn.TestATransactionThatFailsItsCheckOnceItHasATimestampWritesNothing`.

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

The meta leader's word costs more on top of that. Every read pauses while the meta group elects a leader, as every write already did. In a cluster of over 16 nodes, a read waits for its node's turn, which is up to 8 ms with 64 nodes.
The same command, with a baseline of 8 s, ran three times on each side of that change, in turn, on an idle 32-core guest.

| Median of three | Before | With the leader's word |
|---|--:|--:|
| Read p50, ms | 0.77 | 1.23 |
| Read p99, ms | 1.65 | 2.59 |
| Write p50, ms | 4.70 | 4.58 |
| Nodes' cores | 3.39 | 3.99 |
