# Mistakes that such systems are prone to

Each of these mistakes is easy to make in a replicated store with snapshots, so each has a test of its own.

| Mistake | Held by |
|---|---|
| A scan loses its place in a long run of deleted keys | `TestBothRowsArriveAcross100000DeletedKeys`, `ranges.TestAScanCrosses100000DeletedKeys`. A throttled scan waits in place, and has no cursor to lose. |
| A failed write, sync or close leaves a short file that passes for whole | `pull.TestADiskErrorFailsTheRunAndTheNextGoesOn` |
| An export skips a range whose replicas are all down | `TestAnExportNeverSkipsADeadRange` |
| The instant is one tick off | `ranges.TestAPinIsNotOneTickOff` |
| Cleanup erases live data after a split or a rewrite | `ranges.TestCleanupStopsAtASplit`, `ranges.TestCleanupSparesARewriteOfTheSameKey` |
| A range deletion that the store widens, or one of history that several ranges store side by side, removes a live record | `store.TestOnlyEmptyGapsAreCoalesced`, `store.TestARecordThatArrivesDuringTheSearchIsNotDeleted`, `ranges.TestBucketsOnEveryShelfStayJustAsLongAsTheirPins` |
| A state that is saved in two records opens as a mix of old and new | `ranges.TestTheLatestLayersOpenAsTheWholeState`, `sim.TestSimulation` |
| An oracle that was paused, or leads again, issues an old timestamp | `TestAnOracleThatWakesIssuesNoOldTimestamp`, `meta.TestAnOracleIssuesOnlyFromItsOwnTermsWindow` |
| A stalled participant finds the verdict gone, and aborts its half | `txn.TestAVerdictOutlivesAStalledParticipant`, `txn.TestAForgottenVerdictIsNotTakenForAnAbort` |
| A power cut leaves the data and the applied position out of step, so replicas differ | `store.TestPowerLossKeepsDataAndPositionTogether`, `store.TestAnImportAmongUnflushedRecordsSurvivesACrash`, `replica.TestTheLogIsShedOnlyBehindAFlush`, `TestReplicasAgreeAfterAllAreKilled` |
| A cache, or a row that the leader passed on, gives a replica an old version | `store.TestASlowReadDoesNotCacheWhatWasReplacedMeanwhile`, `store.TestACursorSeesEveryKindOfChange`, `machinestore.TestAHintServesOnlyItsOwnCommandAndKey` |

## Formats that change by accident

Tests check each format against bytes that were written earlier, so that a release can show that it still reads them.
A node that meets a command with a field that it does not know stops, with its data in place, unless that field is empty.

| Format | Golden bytes | Test |
|---|---|---|
| A whole cluster's folders | `internal/rigs/e2e/testdata/clusters` | `e2e.TestGoldenClusters` |
| Stored rows and keys, NDJSON and CSV | `internal/format/schema/testdata` | `schema.TestFormatsHaveNotChanged` |
| Commands and state of ranges and the meta group | `internal/storage/ranges/testdata`, `internal/cluster/meta/testdata` | `golden_test.go` in each |
| Which prepares a range grants, and so what a log leads to | `internal/storage/ranges/testdata` | `ranges.TestAnOldLogGetsTheSameAnswers` |
| A segment of the Raft log | `internal/storage/raftlog/testdata` | `raftlog.TestGoldenSegment` |
| The signed URL and the resume token | In the test | `signing.TestGoldenTokenAndURL` |

A golden cluster is three nodes that were killed amid transfers, in an archive of about 100 KB, with the answers that they must give.
It has every column type, split ranges, keys, idempotency records, named snapshots and half-read exports with history: one
set in the stores, and one only in the logs. The test starts today's binary on a copy of each archive, and checks rows, versions,
