# Admitting exports by a forecast

## Problem

At its least pace a cluster would take 9.6 hours to send production's night, against a lease of 8. It admitted every export, and all of them would have expired.
An operator also could not tell whether a slow export needed a better link or a bigger cluster.

## Options

| Where the cluster's capacity comes from | Verdict |
|---|---|
| The governors' paces, and a cost for each byte | The cost differs many times over between a cached piece and a scan. |
| The highest rate seen lately | One partner alone is limited by its own window. That rate would refuse a rush that the cluster can serve. |
| What is being sent now, only while nodes say that they can do no more (`848937b`) | Chosen. By itself it admits [a rush](#a-rush-and-slack) that comes before any download. |

The forecast shares that capacity equally, with slow links held to their own rates. `Retry-After` is the first ending after which the newcomer fits.

Growth of history is not forecast. A straight line through the early growth gives 1.08 of the table for the slowest partner, who really holds
[0.23](history-buckets.md), so it would refuse nights that fit easily. A new instant is refused by what the disk holds now.

## What holds an export back

Comparing the time spent in writes with the time spent waiting would mislead twice. Socket buffers swallow a whole piece, so a slow link shows no time in writes.
And an export node makes most of a slow partner's requests wait for their turn at the link, which looks like a slow node. So each node counts the time in which an
export has requests and none of them is writing, and the leader takes the worst node's figure.

## Results

Three nodes on two cores, under live load, were sending 513 MB to each of three downloads at 5.9 MB/s, and to a fourth that was limited to 0.5 MB/s. The three showed
`cluster` and the fourth `link`. One of the three had 87 s of its lease left and needed about 80, so a new export got 429 with `Retry-After: 82`.

The rates then fell to 2.4 MB/s as other jobs loaded the machine, and two of the three expired all the same. A forecast from 10 s is only as good as the pace is steady.
In a model with a steady capacity, all of 40 partners finish if they come back when they are told to (`TestEveryAdmittedDownloadFinishes`).

## A rush, and slack

Three holes let the cluster admit too much.

- **Requests that came together were each judged as if alone,** since none was in the catalog until its instant was pinned. Those that have been admitted now count at once.
- **A rush had no rate to go by, nor even the table's size.** Leaders now report their ranges' sizes, and a rush is admitted only as far as a low assumed rate covers it. Remembering last night's rate was the
  other way, but it fails on the first night, after a failover, and after the cluster has changed. One node was asked for 40 copies of 400 MB with leases of 10 minutes. When the rest had to wait for a full measurement,
  they came in four batches and took 39 s. Judged by the first 2 s, 10 were admitted at once and 30 after 5 s, and all were done in 10 s.
- **The slack was 5% of the lease, and none for the newcomer.** It is now 30% for both. A saturated cluster loses no throughput by refusing. That would still not have saved the two exports above, whose pace fell by 60%.

An export node on one core was asked for a new instant of 400 MB about every second, with leases of 90 s. Its exports showed `cluster`, it refused one of 60, and none expired.
That refusal was needless: several downloads had just ended, and their rates no longer counted as capacity.

A small cache could hardly show as `disk`. That needed a cache with no room at all, and the budget ends an instant before that. The cache now remembers what it evicted, and reports when it has to take the same piece again.
A partner that downloaded 67 MB again and again showed `disk` with a cache of 2 MiB, and `link` with one of 1 GiB. The other cause of `disk`, syncs that slow down, has been tested only with made-up reports.

## A refusal for nothing

An independent run of the fault suite found an idle cluster with tables of 1 MB refusing exports for 4 s, six times in 500 s. Each time, a new export with a lease of a few seconds was about to end,
and the forecast for unmeasured exports counted it as endangered. That forecast now gives every export at least ten minutes. The same seed then had no such refusal.

## A rush cost the cube of its size

Under the settlement night's load, 400 exports of one snapshot took 6.5 s to create, and the target is 0.5 s. Requests are judged one at a time, and each judgement had three costs that grew.

| Cost of one request | Now |
|---|---|
| The forecast shared the capacity out anew at each ending, which is quadratic, and ran three times. | An equal share only grows, so downloads finish in the order of their lengths, and a forecast is three sorts and one pass. It runs once unless some download lacks slack. If a linear bound leaves all their slack, it does not run. |
| Each export on the waitlist was looked for in the catalog and then in the store, under the meta group's lock. | One pass over the catalog. |
| The sizes of all ranges were added up. | The leader keeps each table's sum as the reports come. |

A shortcut of 14 lines for when everything fits took the 6.5 s to 0.42 s in a prototype. It would have left a cluster that is nearly full as slow as before, and that is when admission matters.
The plain forecast is kept in a test, which compares the two on 3,000 random cases.

All of these ran on eight cores that other jobs kept full.

| | Before | After |
|---|--:|--:|
| The forecast alone, 400 requests that all fit (`forecast.BenchmarkRush`), one run | 1.43 s | 0.005 s |
| The same, when 105 are refused and each is told when to come back | 5.4 s | 0.17 s |
| A leader and its log, 400 exports (`control.BenchmarkRush`), three runs in turn | 1.44 to 1.61 s | 0.11 to 0.12 s |
| The same, with 600 exports and 64,000 ranges | 6.5 to 9.9 s | 0.15 to 0.18 s |
| Nine nodes of two threads under a third of the settlement load: the longest of 400 requests, in six rushes | 2.5, 2.5, 3.9, 4.0, 7.7 and 8.4 s | 0.29, 0.30, 0.57, 0.63, 0.75 and 1.87 s |

So two of the six rushes met the target. In the one that took 0.63 s, the leader spent 60 ms of CPU on the requests, and we infer that the rest was waiting for cores. The full load on twelve cores of its own was not measured.
A refusal still costs a search of about twenty forecasts for its `Retry-After`. A rush of 1,000 of which a quarter are refused takes 1.5 s.

## The wait for others to share an instant

A request for a new instant waits until none has come for 150 ms, and at most 1.2 s. That is nearly all of its time on an idle cluster, where the pin takes 16 ms. We left it, for reasons that were not measured.

- An export of a named snapshot never waits, so the settlement night pays only 150 ms, once, for its snapshot.
- The last request of a rush waits 150 ms under either limit. A limit of 400 ms would start the first ones 0.8 s sooner, but a rush of one second would get three instants. Each slice is then measured again, and each later whole copy is [patched](text-cost.md#the-wait-for-the-instant).
- A large table could be armed during the wait, which would save up to 1.2 s. But requests can now join until the arming ends, and that window would shrink from 2.4 s to 1.2 s. A request that missed it would wait for a second pin of 2.5 s.

## The rules at cluster version 6

When the cluster is saturated, the meta leader takes the present rate of sending as the capacity, shares it equally among the downloads that can use it, and forecasts when each will finish.

When many partners arrive before a rate has been measured, the cluster assumes 100 MB/s from each export node, or else 10 MB/s from each storage node, and tells those that would not fit to come back in 4 s. A lease of under 10 minutes skips that wait.
For a minute after an export node has gone or come, the rate says little, so the cluster judges by those assumptions again, unless it was refusing exports already.
