# Admitting exports by a forecast

## Problem

At its least pace a cluster would take 9.6 hours to send production's night, against a lease of 8. It admitted every export, and all of them would have expired.
An operator also could not tell whether a slow export needed a better link or a bigger cluster.

## Options

| Where the cluster's capacity comes from | Verdict |
|---|---|
| The governors' paces, and a cost for each byte | The cost differs many times over between a cached piece and a scan. |
| The highest rate seen lately | One partner alone is limited by its own window. That rate would refuse a rush that the cluster can serve. |
| What is being sent now, only while nodes say that they can do no more (`848937b`) | Chosen. It refuses nothing without evidence, and so admits a rush that comes before any download. |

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
`disk`, and the saturation of export nodes, have been tested only with made-up reports.
