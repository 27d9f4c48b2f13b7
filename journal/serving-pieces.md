# Serving pieces

Forty partners on one instant must cost one scan, a stalled one must hurt nobody, and a dead node must pause a
download for under two seconds. These are the choices in `internal/export` and its packages, and why.

## Whole pieces in memory, small frames on the wire

A piece must match its totals before any of it is sent, so it is rendered whole. It is kept as independent zstd frames of
a few tens of kilobytes ([now cut at rows](sharing-scans.md)). A download then needs only one frame of its own, a resume skips to its frame without decompressing the rest, and a
client that takes zstd gets the cached frames as they are. Streaming from the home's file to the client would need less
memory, but a peer that dies in mid-piece would then have to be replaced in mid-piece.

A fixed number of buffers would let stalled clients hold them all. So a download that has had a piece for a second gives
it up while others wait, and fetches it again when its client reads on. Each stage (client, home, renderer) has its own
buffers, because with one pool two nodes can each fill theirs while waiting for the other.

## Telling busy from dead

A short timeout on a peer would fire when its scan slots are full, and asking another replica then adds load just when there
is too much. So a peer writes "still working" every 150 ms, and only 900 ms of silence gives it up. It is then avoided for 3 s, which
covers the time until the cluster stops listing it.

## What failed

Retries first rotated each range's replicas by the round number. A piece can span two ranges after a split, and totals cannot say
which half was wrong. With one corrupt node first in one range and second in the other, no round avoided it, and
`TestOneBadNodeIsRoutedAround` timed out. Each round now shuffles each range's replicas separately.

## Seeing a slow reader

The idle limit must not end an export whose client reads slowly, and must end one whose client has stopped. Finished writes
are a poor sign, since Linux lets a send buffer grow to megabytes. Downloads set `TCP_NOTSENT_LOWAT`, and poll the
socket's acknowledged bytes five times a second. What the client's own kernel buffers stays invisible.

## Measured

Five nodes on one shared machine (16 cores), a million rows of 249 bytes, no live load, one uncompressed download, one run each.
The cache held 69 MB for the 249 MB file.

| Case | Whole file | Longest pause |
|---|---|---|
| Nothing cached | 1.9 s | 0.05 s |
| All cached | 0.6 s | 0.02 s |
| Another node killed in mid-download (4 runs) | 1.3 to 1.5 s | 0.05 s |
| Another node paused (4 runs) | 3.1 to 4.1 s | 0.92 s |
| Cached, beside 400 newly stalled connections, which with it added 91 MiB to the node | 2.4 s | 1.3 s |

A resume at a random offset took at most 57 ms to its first byte (20 tries, most not cached).

## Borrowing

A client that reads the whole file through one node gets most pieces from other homes. Each such client used to cause a transfer
of its own, and the worker could not send a piece that was only in the node's memory. So the node now keeps what it fetches in a second
cache, of up to 256 MiB for 10 s (`d0c1fdd`). Putting those pieces in the main cache would have pushed out the node's own.

Forty uncompressed streams from five local processes then took 44 s, with read p99 at 1.4 times its baseline in the worst 5 s.
There is no run without borrowing to set beside that. We expected a piece to be borrowed once for each node, but when `pull` moved
pieces freely between nodes, partners drifted apart, and the traffic between nodes came to about 8% of what they were sent.

## A sound frame in the wrong place

Each cached frame had a CRC, and the node checked a piece's length before it sent any. The worker checks only the frames that it is about to send.
An independent check overwrote one cache file with another, and curl saved 12 wrong files of 34, each of the right length. `pull` saved none, since it checks pieces itself.

A list of each piece's CRCs in memory would have had to travel with every job. So each CRC is mixed with its file's name and its offset instead (`335785d`).
The same check then put back a file from before a restart, and that passed: names began again at 1. They now have a random part.

## Costs that grew with the table

At 5 TB an instant has 1.7 million pieces. A node kept the pieces of every section that it had been asked about, 207 MB for each instant, and walked its whole cache under one lock every second.
Since `a1b057b` it keeps the pieces of the 4,096 sections that were used last, which we reckon at 40 MB, and each instant's list of sections, which we reckon at 6 MB. The walk lets go of the lock after 256 renderings,
finds the exports that need one by binary search, and then rests twenty times as long as it took, up to 3 s. Tests hold both bounds. Neither has been timed at that size.

## The rules at cluster version 6

Because the Go client checks each piece itself, the kernel may send it a piece straight from the file, for 30 s after the node wrote or last checked that piece.
Requests that gather at a node ask the meta leader together whether their exports are active.

A home scans a piece from its own observer of the range, or else asks the less busy of the range's two. If both are missing or behind, or after rows have not matched their totals, it asks the least busy voter for the stored rows, and renders them itself. A node that is asked for a piece whose home is elsewhere fetches it from there.
