# No election ended beside a slow disk

**Found by** a model-run tester.

**How it showed.** One node of three had syncs of 1.5 s. The meta leader crashed and restarted at once, and two minutes later there was still no leader, with all three nodes up. The slow node also counted as down for a moment about once a minute.

**Cause.** A vote is sent once it is synced, often behind a sync that is under way. Raft began another term after a fixed 0.7 to 1.4 s, so a slow vote was always stale. Links with a longer round trip than that did the same.
The moments of being down came from the lock on the folder's identity, which was held over two syncs, and which each heartbeat took.

**Fix.** `replica/election.go` has three rules.

1. A replica that is saving a vote tells the members so at each tick, and those in that term take no tick meanwhile. It stops once its disk counts as hung or full. The word is the term in a request to wake, which release 0.4 ignores, so it needs no cluster version.
2. An answer to another's pre-vote does not wait for the log, since it binds nobody. A replica's answer to itself still does, so a sound node usually stands first.
3. From the third term in a row that commits nothing, a group takes only every second tick, then every third, and at most every fourth. That is for slow links.

The identity is now read without the lock.

**A second limit behind the first.** With leaders elected, a transaction across ranges still got 504 whenever the slow disk was needed. A node gave up on a verdict after at most 1.6 s, and each new try queued behind the same syncs.
It now waits for up to 8 s, as long as that leader goes on answering its other requests. So it leaves a leader that has hung at most one period of patience later than before, which is usually 0.5 s.
With syncs of 1.5 s on all three real nodes, a transaction over eight ranges then took 6 to 9 s. Much slower disks still pass a transaction's own limit of 10 s.

**Safety.** The rules only leave ticks out, and send one message sooner. There is no read lease: each read hears from a majority, and the promise not to vote only spares a leader. The models of reads and quorums have no clocks, and let an election begin at any step, so they cover every such timing.

**What was tried.** These are virtual seconds until a read is answered, in 20 or 30 runs of the test's story with one slow disk.

| Rules | Syncs of 1.5 s | Syncs of 4 s |
|---|---|---|
| None | Never | Never |
| The first and third | 9 to 21 s, in 2 to 5 terms | Over a minute in most runs |
| All three | 5 to 6 s, in one term | 12 to 16 s, in one term |

Without the second rule, one sync released the slow node's answers to both candidates at the same moment, so the vote was split again and again.
A longer timeout for all would lengthen every failover. Backing off alone would spend several terms, each of several syncs, on finding the right timeout.

**Tests.** `replica.TestAnElectionWaitsForTheVotesOfSlowDisks`, `replica.TestAnElectionEndsOverLinksThatAreSlowerThanItsTimeout`, `replica.TestAVoteThatIsNeverSavedHoldsUpNoLaterElection`, `control.TestAVerdictIsAwaitedForAsLongAsItsLeaderAnswersOtherRequests` and `folder.TestTheIdentityCanBeReadWhileAChangeIsBeingSaved`.

**Cost.** A disk that begins to hang during an election which then fails holds up the next for 5 s, where it was about one.
