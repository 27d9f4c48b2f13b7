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
