# Tests that fail only on a busy machine

**The problem.** Four runs of CI in a row each failed on a different test, and three of those failures were bugs in the product. One run takes 14 minutes, so repeating it finds little.

## Two ways to look

- **Crowding.** We ran 8 to 20 end-to-end tests at once on 9 to 11 cores, each in its own process, beside the unit tests, about 1,000 times in all.
- **Freezing.** A wrapper for `go test -exec` stopped each unit test's process for 0.5 s, at random intervals of up to 0.3 s. In a few minutes it found three of the four client tests that crowding had found, and ten more.

| Failure | Cause | Change |
|---|---|---|
| The test of a swamped leader saw no prompt refusal | A node dropped every answer of [a slow meta leader](overload.md#a-slow-meta-leader). | The product waits longer. |
| A transaction of 16 MB got 504 with no fault planted | See below. | The product waits longer. |
| `TestHistoryCannotFillTheDisk` had writes refused | Compactions fell behind on busy cores. | The product keeps them ahead. |
| Four of the client's tests failed in one run, and one hung | The client rightly leaves a node that is silent for 350 ms, and a process that is held up looks the same. | Fourteen tests run on a simulated clock, over pipes, with the same assertions. The rest keep real sockets. |
| `TestPingsMeasureAndThenStop`, when frozen | It took a process that was held up for an idle link. | It waits for its pings first. |
| The bench missed a planted bug | Its fake cluster spoiled only the first export, and made a second, clean one when the client repeated the request. | The fake honours the idempotency key, and a new case forces the repeat. |
| The bench's wait for a settled cluster took one look too many | The client repeated a request that was held up. | Its status requests are answered in the process, and cannot time out. |
| None was seen, but two processes could choose the same ports | Ports were only checked to be free. | A local cluster reserves them. |

## A deposed leader's proposals

A leader that lost its place gave its open proposals up after 0.7 s, as of unknown outcome. We first took the 504 for an election that starvation had caused.
In 24 crowded runs of `TestInterface`, nine in ten changes of leader were planned handovers. Nearly every replica that gave up with entries unapplied had heard from its successor in the last 0.1 s, and only had yet to log or apply them.
Such a replica now waits for up to 3 s. One that hears no leader, or whose disk has stalled, still gives up after 0.7 s, so that its caller can ask the new leader.
Two of 24 runs failed before, and none of 24 after, which is too few to prove much. A unit test fails without the change.

An idempotency key on the test's transaction would also have made it pass. That would have hidden a 504 that users get for no fault.

## Left open

- `TestInterface` on a starved node, the tests of `internal/export` that allow no retry, and the bench's descriptors were [dealt with later](bugs/flaky-tests.md).
- The fault suite takes about 600 of the end-to-end tests' 800 s. It keeps two to three cores busy and checks times, so it still runs alone.

## A close that another test's fork held back

`TestAnAbandonedAdminRequestHasNoEffect` failed once on a crowded machine: one of twenty requests whose connections the test had closed took effect. A process that a parallel test is starting has a copy of every socket until it executes its program, and closing one copy sends nothing.
A small program that kept starting processes found no FIN at the other end after 111 of 221 closes, and after none of 208 that shut the socket down first. The test now does that. We could not prove that the one failure had this cause.

## A write at the instant of a probe

`TestAFullNodeTakesOnlyTheEntriesThatItsRangeNeeds` wrote after sleeping a whole number of ticks in virtual time, so its write raced with that tick's probe of the full node. A probe that ends in an entry which is not yet committed is one that such a node is meant to take.
The test now lets that instant's messages settle first. It failed 51 times in 12,800 runs before, and never in as many after.

## Holding goroutines up

A simulated clock fixes when things happen, but not their order within an instant. One replica test failed in CI on such an order, and in 33 of 6,353 runs afterwards.
Stopping the whole process changes no order, so we built the tests with `go test -overlay` and a changed copy of Go's runtime. That shuffles the run queues, and sleeps for up to 5 ms at a random few of the locks, channel operations and `go` statements.
The same test then failed in 101 of 989 runs. Each unit test got time in proportion to the root of its cost, at 2, 8 and 32 threads, for about a million runs in all. A test that takes seconds had only some dozens.

| Test | Failed | Cause | Change |
|---|--:|---|---|
| `TestARestartIsConfirmedAtOnceAndKeepsTheLeader` | 33 of 6,353 | We suspected the product, but the rig dropped what a host sent before `Start` had returned. The repeat came at the instant at which the test looked. | The rig keeps those frames, and the test now allows no time at all. Another covers the repeat. |
| `TestARemovedObserverLeavesNothingAndMayReturn` hung | 2 of 83 | **A bug in the product.** The feed fetched in a loop for an observer that was being removed, until its next tick, which a simulated clock never reached. | It asks again at once only if the answer moved some observer on. |
| `TestTheMetaGroupGoesOnHoweverManyRecordsAreHidden` | 2 of 3 | It crashed a store during a compaction, and then opened the half-written table. | It drops that table. The other tests that damage a store first let its compactions end. |
| `TestTwoOfTheLargestTransactionsDoNotMeetOnAFollower` | 2 of 13 | With stops of up to 1.3 s, a node that answered late was rightly left out. | It runs on a simulated clock. |
| Mending from a voter that is ahead | 2 of 76 | It asked a new leader once to pass its range on, before any follower had answered. | It asks until that is done, and the rig looks only when the hosts are idle. |
| A long job's share of a line | 6 of 33 | Jobs that started first found slots free. | All line up first. |
| The bench missed a torn transfer | 1 of 8 | On a starved machine the export came before any transfer. | The fake's export waits for transfers. |
| The tests of exports that count scans or compare homes | 9 in one run | With stops of up to 1.6 s, nodes rightly gave up on peers that were silent for 0.9 s. | They run on a simulated clock, in `rigs/memnet`. We had thought that their sockets ruled that out. |
| `TestFewCallsGoAroundAStreamThatIsFull` | 2 of 4 | With those stops, it never saw a read go around the stream within 50 ms. | The same. |
| `TestSimultaneousDialsLoseNothing` | 1 of 9 | With those stops, messages were lost, as they are when a dial times out. | Its dials have the long timeout. |

**A mistake.** At first the test of hidden records let its compactions end too. That made it another case, which took 75 s in place of 26, and in 2 runs of 12 had not ended after 200 s.
A voter had logged a large entry that it could not apply, and replayed it whenever a member asked for its versions. Each hidden key cost a read of a bad block, in which Pebble searches for a flipped bit.
A trial that found all the bad blocks once, after 64 failed reads, ended such runs in 152 s.

The race detector also finds a race inside Pebble 2.1.7, between `EstimateDiskUsage` and the choice of a compaction, on a cache of figures about tables. We have seen no effect of it, and have left it.

## A warning that blamed damage

`whole.TestNodesThatHaveAllLostStatesStart` failed one run in 15, because a sound node's log spoke of damage. As meta leader it had warned that a range could not be copied "from its damaged voters", when the trial had only lost its connection to a node that was restarting. The warning now says only that the trial failed, and its error gives the cause.

## A last write that was kept as pending

`whole.TestAWitnessKeepsEvenAWriteThatWasTheOnlyOneSinceTheImage` failed once in 42 runs. The witness had kept its data, but had the last count only as a prepared write, so the rescue listed that in a `.pending` file, as the manual says.
The test demanded it among the rows. It now also takes exactly that one form, and passed 360 runs.

## A deadlock in Pebble's disk in memory

The store's model of history hung once, for 21 minutes. Its stacks showed an import in `MemFS.Link`, which takes a read lock twice, and a power cut waiting for the write lock between the two.
The product was not involved. `disktest.Crashable` keeps the two calls apart, for the tests that cut the power while an import may be under way. Their steps, seeds and cuts are the same.

## Three tests that were wrong

Two failed in a run of CI on crowded cores, and the third while we timed the quick tests. The product was right each time.

| Test | Cause | Change |
|---|---|---|
| `TestSendersThatWriteForThemselvesNeverWaitForAFullSocket` | We suspected a lost wake-up. But it stalled the path, so the receiver hung up whenever the sending took over a second. A sleep of 1.5 s reproduced that. | It holds up the reader instead, and passes with a sleep of 4 s. |
| `TestPullTakesTheCopyThatItReplacesForItsBase` | Its slow link brought a whole copy in 54 ms, so any stall rightly ended the comparing. | The link takes half a minute. It passed 16 runs in which the nodes and `pull` were stopped for up to 0.3 s at a time. |
| `TestEveryRangeThatANodeLeadsCanWaitForItsDiskAtOnce` | It slept in answers, which hold the combiner and must not block. Later proposals then waited, in 8 of 1,800 runs. | The command sleeps instead. None of 3,600 runs failed, and it fails with one worker too few. |

We then repeated about 90 new or changed unit tests for 8 s each, and about 400 tests of replicas, control, admission and the transport for 3 s each, with 32 threads on six crowded cores. None of some 73,000 runs failed, but the slow ones had only a few each.

## The race detector, and the build without cgo

We ran the detector on the packages with concurrency, and on some tests of `follow`, backups, `sync` and whole nodes with executables that were built with it. It found one race, in a test, and none in the product.
It also turns on Pebble's own checks, whose disk in memory spoils each buffer that it is given, as its interface allows. A load's draft summed its bytes after writing them, so every load failed there. It now sums them first. Real files never change the buffer.

CI runs the detector on 35 packages whose tests are quick under it, each of which first passed five or ten times on crowded cores. Each has one thread, since Go 1.26 shares one race context among all the threads that fire a simulated clock's timers.
The API, exports, loads and upkeep are left out: under the detector they ran out of our three to six minutes, or of a test's own patience. So only part of their tests has had it.

We later ran the quick tests of eight more packages to their ends, on one thread each, with three sharing two busy cores. None failed, and the detector found no race. One thread shows fewer orders than several would.

| Package | Seconds | In CI |
|---|--:|---|
| `store/runs`, `raftlog`, `route`, `txn` | 1, 30, 47, 77 | Yes. Each then passed ten runs, with five processes on two cores. |
| `client`, `ranges`, `replica`, `store` | 219, 324, 475, 1,221 | No, they are too slow. |

CI used to test a build with cgo, whose store keeps its blocks outside Go's heap. Without cgo, nodes with a limit of 512 MiB peaked at 390 and 391 MiB in the two tests of that limit, and the worst flood took 951 MiB of the 1,216 that are allowed.

## The quick tests

The 34 slowest packages of a plain `go test` took about 810 s of CPU on a crowded machine, without compiling. Fifteen searches and models, which we estimate at a third of that, now count as long tests.
We estimated that five minutes were left on two cores, and were wrong. So 77 more tests, which each took about 2 s or more, became long ones, among them the simulation's 64 seeds and most of the benchmark's nights.

These are single runs of `go test -count=1 ./...` on two cores, with cgo, on a machine whose other 30 cores were busy.

| Step | Seconds | CPU seconds |
|---|--:|--:|
| Compiling, vetting and linking from an empty build cache, with no test run | 526 | 1,035 |
| Linking alone, which every run repeats | 73 | 141 |
| Linking and testing, before | 462 | 726 |
| Linking and testing, after | 320 | 536 |

So the command takes under six minutes only once the packages are compiled. The first run takes about 13, of which no choice of tests would save the compiler's seven and a half.

## A stop without its checkpoint

Two tests of history's size failed in one run of CI, at a load of over 165 on 32 cores. They stop a node to have its history in files, and found none there, or all of it later.
A stop gives its checkpoint 2 s, and this one's log ended with no flush, so the tests had assumed what a stop does not promise. A node now logs that it left without one, and the tests stop it again until it does not. Their limits are the same.

The same minutes failed the fault suite's rolling upgrade and its change of the secret. Writes took up to 65 and 97 s, and the cluster did not heal in time, though no answer was wrong. Neither test was changed.
We suspected [calls that stay with a busy leader](ending-an-overload.md), which were new. With folders in memory and a load of about 100, both tests passed with that change and without it. Their longest writes were 1.00 against 0.41 s, and 0.57 against 0.37 s, in one run each.
So we infer that starved cores and a stalled disk were the cause, as in [the known issue](bugs/starved-suite.md). That load was not made again, and the next run of CI passed both.
