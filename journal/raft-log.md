# The shared Raft log

## The problem

A synced write takes 1.1 to 1.7 ms on the test nodes' disks, and a node has hundreds of Raft groups. They must share each
sync. The log must also tell a torn tail, which is normal, from lost data, which makes a replica's votes unsafe.

## Choices

**Recycle segment files.** The guess was that preallocation makes `fdatasync` cheap. But Pebble's `Preallocate` keeps the
file's size, so each append still changes metadata. Overwriting a trimmed segment does not. On ext4, one run of
`go test -bench Append ./internal/storage/raftlog` (16 entries of 300 bytes per append, AMD EPYC, a shared virtual disk):

| Append | Time |
|---|---|
| Not synced | 12 µs |
| Synced, into a preallocated file | 230 µs |
| Synced, into a recycled file | 118 µs |

Only one trimmed segment is kept, and none exists until the log first fills, so most appends still went to new files. Small records
now have 256 KiB of zeros written ahead of them (`14ce3c9`). That writes their bytes twice, which a bulk load's large records are spared.
A script that synced 3,000 writes of 2,500 bytes took 470 and 430 µs for each without the zeros, and 239 and 236 with them, at half the CPU.
In a node the log's writer fell only from about 7.7% of the process to about 7%. A random salt in each record keeps a recycled
file's old records from being read as new.

**Each record says how much was durable when it was written.** Unsynced pages reach the disk in any order, so a good record
after a bad one does not prove damage. A good record that says the bad one had been synced does.

**A seal ends each segment, and each record names the oldest segment needed.** Gaps in the numbering alone would miss the
loss of the first or the last file. A manifest would be one more file to keep in step.

**Trimming rewrites what idle groups still need,** so that one sleeping range cannot hold every segment. It waits while
more than half of the bytes would have to be rewritten. Otherwise a store that is slow to flush would make the appender
copy the same entries round and round.

**One segment goes at a time,** behind the store's own flushes. Cutting half of the log at once [stalled writes](background-work.md).

**Entries stay on disk.** Memory keeps 24 bytes for each, without pointers. Replay reads 600 MB/s from the page cache.

## The rules at cluster version 6

Every write needs the row that it replaces, so the leader passes what it read from its store to its followers. Idle ranges sleep, and send no Raft messages.
An election times out after 0.7 to 1.4 s, but that clock stands still while a member is saving its vote. It runs up to four times slower after terms that have committed nothing.

The log drops its oldest segment once the store's own flushes have covered it.
