# Writes timed out while one node was dead and another took seconds to sync

**Found by** a model-run tester.

**How it showed.** Of three nodes one was off, and another took 4 s for each sync. Writes got 504, with an unknown outcome, or 503. None that was acknowledged was lost.

**Cause.** Every commit then needs the slow disk. A Raft round waits for the sync that is under way and then for its own, which is 8 s. A trace of the syncs showed what added to that, and which limits were shorter.

| Cause | Fix |
|---|---|
| The slow node handed over what it led. The election needed its vote, and the new term its log, which took three more syncs. | A node whose sync takes over 1.5 s keeps a range that has no quorum without it and the nodes that the meta leader says are down. Once one sync has taken 5 s it hands over as before. |
| Each second the log synced its marks by themselves, ahead of the next write. | A log that slow does so only after 5 s without a slow sync. Every write stores them too. |
| A job that needs the log to itself, such as a look at its extents, split a batch into two syncs. | On such a log it goes last. |
| A coordinator gave up on a leader after 5 s, and on a verdict after 8 s. | It waits 10 s for each. A leader that has handed over already says so much sooner. |
| A transaction across ranges has two rounds, and had 10 s for both. | If the first took 2 s or more, the verdict has 10 s of its own. |
| A node had at most four requests for verdicts under way, so the fifth waited for a whole round. | Another goes every 0.5 s. |

**Measured** once each on three real nodes, with `strace` holding each `fdatasync` of one for 4 s, and five writes a second for 40 s, of which half were across two ranges.

| | 200 | 429 | 503 | 504 | The slowest |
|---|--:|--:|--:|--:|--:|
| Before | 24 | 0 | 141 | 35 | 10 s |
| After | 159 | 41 | 0 | 0 | 23 s |

The 429s are the node's [queue](../../docs/overload.md) refusing what it cannot keep up with. They change nothing.

**A wrong guess.** The first four fixes that we made passed the test in one range, and not across ranges. The split batch and the fifth verdict showed only in further traces.

**Cost.** A transaction can take 20 s after its turn has come, where it took 10 s at most. A leader whose disk has stopped, and that cannot hand over, holds a write for 10 s and not 5. A node with such a disk may keep its marks unsaved for 5 s.
A disk that takes 5 s or more for a sync still counts as stopped, and writes that need it time out.

**Tests.** `whole.TestAWriteIsAnsweredWhileOneNodeIsDeadAndAnotherTakesSecondsToSync`, whose four cases all failed before, and `logwriter.TestOnADiskThatCrawlsAllTheJobsThatWaitShareOneWrite`.

## A bug in the fix

A model-run tester cut one link of a slow leader. That kept its ranges, though the other two nodes were sound, and the median write took 4.9 s where it had taken 4 ms.
It had counted a voter that it did not hear as gone. It now goes by the meta leader's list. `whole.TestASlowLeaderHandsOverThoughOneOfItsLinksIsCut` failed before, and the tester's script passes.

## The demotion

The same tester let the meta leader's disk slow down before the dead node had lost its votes. At the demotion no read was answered for 24 s, and 156 of 250 writes got 503 or 504. The cluster then recovered by itself.

A leader answered no read between a change's commit and its applying, and it applies one only once its log has recorded that commit, which takes up to two syncs. A demotion is two changes. In the meta group, that outlasted the 4 s for which nodes serve without its leader.

**A try that failed.** We recorded the commit before taking the replica's lock, so that nothing else waited for that. In the tester's script 176 of 250 writes still failed, since reads wait for the change itself.
Putting the demotion off while the disk is slow was only weighed. A restart of the slow node would then need an operator, where this outage ends by itself.

**The wait was not needed.** The model of reads had one flaw for "a committed split or change", and had only ever planted it in a split. Planted in a demotion, a promotion, a move and a lone voter's growth, it gave no wrong read.
A leader proposes a change only once it has applied the last, so its reads are at most one change behind. Every change of voters is joint, so each majority before it meets each one after it.

**Fix.** A read waits for a split and the other structural commands, and no longer for a change of members. The commit is recorded without the replica's lock, as in the try that failed. It is asked for with that lock, so that it cannot follow the dropping of a removed replica's log.

**Measured** on three real nodes. One was killed, and 6 s later `strace` held each `fdatasync` of the meta leader for 4 s. The third node got five writes and five reads a second, for 50 s.

| | Writes that got 503 | Reads that got 503 |
|---|--:|--:|
| Before, one run | 120 of 250, in 24 s | 120 of 250 |
| After | 0 | 0 |

With the disk slow from 2 and from 10 s after the kill, none of 400 failed either. We did not run the first half of the fix alone.

**Tests.** `replica.TestALeaderAnswersReadsWhileItsLogIsSlowToRecordADemotion` failed before. `route.TestNoOrderOfEventsGivesAWrongRead` now lets a leader read with a change unapplied, in up to 4.6 million states.
Once, we also searched changes together with a survivor, a clone, nodes that are given up, and a later split, and found nothing. That model has no change among five voters, and no tie.
