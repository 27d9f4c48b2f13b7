# With wide rows on starved cores, downloads outlast the fault suite's limit
Still open in part. Exports now get their pace, but at that pace the suite's plain partner can still need over 90 s.

**Found by** the fault suite, in [runs with a memory limit](../memory-limit.md#wide-rows-under-faults).

**How it showed.** While export nodes are struck, the suite wants a commit, a pin and two downloads of 17 MB within 90 s. No answer was wrong, and nothing was lost.
Seven nodes, the clients and two busy loops shared four cores of a machine that had other heavy work.

    faults --seed 70108 --duration 0 --wait-limit 0 --wide --faults export-pause,export-isolate \
        --node-flags "--split-bytes 16MiB --memory-limit 512MiB"

A node with no idle time is meant to give exports 50 millicores. The five storage nodes allowed 3 to 10 each, and used 0 to 5. In some runs the export nodes still lacked observers after two minutes.

**Causes.** A trace of every period of the governors, on real nodes, showed three.

1. **Work gave its core away.** Rendering calls `sched_yield` every 100 µs, and flushes and compactions every 200 µs, so that a request which is queued behind them can run. A busy thread takes that offer too, and keeps the core for a whole time slice.
   A loop that yields in that way got 4.5% of a core beside one busy process, and 1.2% beside four, where 50% and 20% are fair. So work could not use even a low limit, and the limit grows only while it is used.
   Flushes fell behind as well, and each node logged about 30 times in two minutes that live writes were waiting for the store.
2. **The I/O limit was a ratchet.** Any queue lowered it while there was any work at all, but light work never raised it. One node's went from 50 to 6 millicores in 100 s, while it used 2.
3. **False alarms were believed.** On full cores a round trip takes 20 to 130 ms, by chance. Each slow stretch was taken for the pace that fills the link, near which the limit grows by only 2% a second.

**Fix.**

1. After a yield, work keeps its core for a quarter of the time that the yield took, up to 10 ms. A request that takes the core for up to 400 µs changes nothing. The same loop now gets 22% and 15%.
2. A limit that is not used grows back to its first value of 20 millicores, unless there is a queue.
3. A queue still lowers the limit at once. But if the machine has no idle time, and such a queue has also appeared in the last 30 s without background work, the limit grows back at its quick rate.

| Seed 70108 | Before | With the first fix | With all three, in two runs | With no pace and no yields |
|---|---|---|---|---|
| Millicores that a node may use, in means of 20 s | 3 to 10, in the end | 4 to 50 | 16 to 50 | |
| Millicores that it uses while the export nodes are away | 0 to 5 | 12 to 27 | 7 to 27 | |
| The Go client, for 17 MB | 52 to 112 s | 7 to 18 s, but 56 s once the limit had fallen | 6 to 25 s, and once 40 s | 1 to 5 s |
| Both export nodes are cut off | Over 90 s | Within the limit | Within it once, and once not | Within it |
| Both are paused | Over 90 s | Over 90 s | Over 90 s in the run that got so far | Within it, by a few seconds |

**An attempt that failed.** We had the governor learn for how many periods in a row each signal is often slow, and lower the limit only for a longer stretch. That cured the governor's model, and did nothing on real nodes.
The model's work takes whatever it is given, so it had neither of the first two causes. Holding the limit at 50 millicores is no fix either, since that would swamp a link of 100 Mbit/s.

The partner's 90 s are tested only on real nodes, with `TIDEMARK_STARVED_TEST=1`.

**What is left.** The suite's plain partner takes the file in about 140 requests, one after another, each from a random node. It spends 45 to 65 s of its 90 waiting for the paused nodes to time out, and a pin takes up to 10 s.
That leaves about 0.15 s for a request, on cores where the slower point reads take 0.2 s. With no pace at all a request took 0.14 s, and at the intended pace it takes 0.35 s.
So this run passes only if exports do not make way for live traffic. We did not change the suite's limit or its partner.
After pieces and the live path had become cheaper, one run on three cores kept the limit with both export nodes cut off, and still exceeded it with both paused.

**Test.** `wait.TestWorkThatYieldsToBusyThreadsKeepsAFifthOfTheTime`, `wait.TestEachKindOfYieldNotesHowLongWorkKeepsItsCore`, `governor.TestFalseAlarmsDuringLightWorkDoNotLowerTheLimitForGood` and `governor.TestWorkGoesOnWhenNothingIsIdleAndPeersAreOftenHeldUp`.
`TestPromisesHoldWithWideRowsOnFullCores` is the run above, and is expected to fail.

**Cost.** On crowded cores, background work now takes the share that it was meant to have, and can keep a core for a quarter as long as it last had to wait for one.
The second fix at first made work [swamp a slow link after each rest](slow-link-pacing-worse.md).

## Full export disks

With `export-full-disk` on both export nodes, the longest pause of a download was 15.6 s on roomy cores and 90 s on starved ones. With both killed it was 0.8 and 5 s.
Meanwhile a storage node used only 3 of the 50 millicores that its governor allowed, so we first looked for a stalled scan or a blocked observer. There was none.

**Cause.** The export nodes share their cores with live traffic, and so have a pace too. Their stacks and counters showed that they used all of it, mostly on work that was thrown away.
A cache with no room kept nothing, not even in memory. So each request for 100 kB cost a whole piece, a client that gave up after a second found nothing when it came back, and pieces were still rendered ahead.
Killed export nodes do less harm, because five storage nodes with sound caches then take their place.

**Fix.** A rendering that finds no room on the disk stays in the cache's set of recent renderings, which may then use the node's spare memory too. A node with no room renders nothing ahead.
We did not hand such a node's pieces to the storage nodes. An export node on its own cores renders them again far faster than those may send them.

    faults --seed 70108 --duration 0 --wait-limit 0 --wide --rate 100 --every-role --faults export-full-disk \
        --node-flags "--split-bytes 16MiB --memory-limit 4GiB"

| Longest pause of a download | Before | After |
|---|---|---|
| Three cores with other heavy work | 81 s, in a run during which the machine's disk was swamped too | 14 s |
| The same with `--memory-limit 512MiB` | 87 s; killed export nodes gave 19 s | 79 s |
| Eight cores of its own | 4.9 s | 7.1 and 2.6 s; 8.9 s with the machine's disk swamped |

These are single runs on a noisy machine, and we did not measure the two changes apart. They show no gain on idle cores.
In `export.TestAClientThatComesBackFindsItsPieceThoughTheDiskIsFull`, five short requests cost five scans of a piece before, and one now.

**What is left.** At the least memory limit, the set has 7 MB, which is one or two pieces of these rows. The suite's many partners push each other's pieces out of it.

## A second attempt

**Late turns.** A node that was allowed 50 millicores still used only 7 to 27. The governor grants a slice only after an alarm, which on full cores rings late, and its bucket holds 200 µs. The rest of what work had earned meanwhile was spilled.
That credit is now owed to the consumers that were waiting, up to 4 ms in all and until the period ends, and they spend it without another wait. Turns that are up to 2 ms late change nothing.
In `governor.TestWorkGetsMostOfItsShareThoughEveryTurnIsLate`, work whose turns were 10 ms late had a fifth of its share, and now has over 0.7.

**Full disks.** An export node that has no room for a cache, and shares cores with live traffic, is now the home of no piece. It answers its peers with 507, and they choose homes as if it were down, which older releases do too.
A node with cores of its own still keeps its pieces. The test is `export.TestStorageNodesTakeOverFromAPacedExportNodeWhoseDiskIsFull`.

**Neither is shown to be enough.** We made one run of the command for full disks, at 512 MiB, on three cores that also ran a compiler. It had the 507, but the node still took itself for a home.
With one export node's disk full, the longest pause was 40 s, and the work was not done within 90 s. The whole cluster was overloaded: the median write took 3 to 5 s, the longest 177 s, and nodes answered 503 for want of word from the meta group. We ended it after that fault.
The build without these changes was as overloaded when we ended its run after a minute. The run with paused nodes was not repeated.

## Full export disks again

We repeated the command for full disks at 512 MiB. The long pauses now come while only one disk is full. The other export node is then the home of every piece of 15 exports, and sends each to six nodes.
It used 47 of its 50 millicores, while the storage nodes used 1 to 12. So a full disk does about as much harm as a dead export node.

| Longest pause of a download, in single runs | Seconds |
|---|--:|
| Four cores, with export nodes killed | 15 |
| Four cores, with full disks | 15, 17, and 33 beside other heavy work |
| Three cores and two busy loops, with full disks | 58 |
| The same, if the full node reads nothing ahead | 50 |
| The same, if it also keeps 48 MiB more of borrowed pieces in memory | 34 |

We kept neither change. All of the last three runs exceeded the suite's 90 s, and five of six requests to the full node timed out with or without both, so the differences may be noise. The second also takes memory that such a node cannot spare.

**What is left.** Storage nodes do not take over from an export node that has used up its pace. We did not try that, since it would put exports on the storage nodes just when the cores are full.
`export.TestADownloadGoesOnThoughOneExportNodeIsFullAndTheOtherHasNoPaceLeft` is expected to fail.
