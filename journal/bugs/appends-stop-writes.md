# Rising keys stopped writes for good

**Found by** a model-run tester, in 7 runs of 7. Release 0.5 has it too.

**How it showed.** A client appended rows with rising ids, and rewrote a recent one now and then. After 0.6 to 0.9 million rows of 1 KB with `--memory-limit 512MiB`, or 3 million with 4 or 8 GiB, every write got 504.
The nodes were idle, and logged "level 0 is too deep". Restarting them all did not help. Thirty staggered exports of a 60 MB table under uniform writes did the same in 2 runs of 2.

**The cause.** The store held commits back at 48 sublevels of level 0, and counted on Pebble to compact them. But Pebble goes by the number of files at one key, or by the number of all files.
Flushes that each overlap only the one before form a staircase, with 48 sublevels and a depth of 3. So no compaction was due, and none could become due without a write. History is keyed by its newest instant, so it climbs in the same way.

**Why no test found it.** The store's models drew their keys evenly, so every flush overlapped every other.

| Option | Result |
|---|---|
| Wait at 48 sublevels only while some compaction runs | It cannot hang. But a busy store always has one running, so a staircase would stop its writes until all other work was done. Reasoned. |
| Make level 0 due at fewer files | Pebble picks the deepest place first, which need not be the staircase, and every load would be compacted more often. Reasoned. |
| Wait by Pebble's own measure | No write waited. But 96 flushes left 92 sublevels, and a scan has an iterator for each. |
| **That, and compact a staircase when nothing else is compacting** | No write waited, and at most 10 sublevels were left. |

**The fix.** A commit waits only while the fill factor of level 0 is 12 or more. That is the figure by which Pebble picks compactions, and one is due at 1. It may put a fuller level first, but the last level is never that full, so some compaction is under way for as long as the commit waits.
Apart from that, a store that has 10 sublevels and no compaction asks for one of the longest chain of overlapping files. It does not on a short disk. A folder that was stuck takes writes as soon as the new release opens it.

**The cost.** Pebble's measure leaves out the files that are being compacted, so level 0 may grow deeper than 48 by the depth of those. A staircase is now rewritten once, as any other part of level 0 is.

**The other waits** of the store and the log were read for the same mistake, and none has it.

| Wait | What ends it |
|---|---|
| For a memtable | The flush that is under way. |
| Before a large batch | That flush, or one second. |
| A compaction's, for its turn | The first in line never waits. |
| A follower's or an import's, for history to leave the files | Ten seconds. |
| A command's, under backpressure | Two seconds. |
| A buffer's, for room for its history | It holds no write back, and the limit gives way when the buffers are full. |
| For room on a full disk | The node gives up its ballast, its exports and its log's spare files, and tries again. If that is not enough, it reports the full disk, which only an operator can end. |

**The tests.** `store.TestRegularLoadsNeverStopWrites` checks rising keys, falling keys and staggered instants against a model. Without the fix, each stops at its 52nd commit.
`store.TestAStoreThatWasLeftWithAStaircaseTakesWritesAndFlattensIt` opens such a folder, and `store.TestCommitsWaitWhileCompactionsAreFarBehind` requires the wait where it is due.
