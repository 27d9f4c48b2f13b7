# Mending a replica from several damaged copies

## The problem

With bad blocks on every replica, the copies of a range stop at different entries, and each lacks other records. A replica used to take one peer's records, and keep its own where that peer had a bad block.
That failed whenever [it could not tell what had changed in between](bugs/mending-stalls.md), or the two bad blocks spanned a common key.

## The rule

**What each copy knows for certain is brought forward through the log to the next copy's entry, and added to what that one knows. The replica takes the result at the latest entry.**

A copy knows a record for certain if no bad block can have a later version. It reads each file by itself, so a bad block hides nothing that a newer file has, and a lookup asks the bad file's filter (`store/frozen.go`).
What is left of an interval is a *hole*, in which further keys may hide. The copy that has come furthest may be the replica's own, so one that is ahead is mended from those that are behind.

A *trace* brings a copy forward (`ranges/trace.go`). It applies the log to the real machine, in memory, and across splits. It passes over each transaction that needs an unknown record, and doubts its rows and its outcome, and so all that depends on those.
Whether a transaction succeeds depends on all of its rows, but what it does to each depends only on that row. The log has the verdict of each prepared one, and the later copy has the outcome of each other one. So most doubted rows are made again, with their history (`ranges/redo.go`).

Holes that overlap on every copy are closed by what the state already has: a segment's totals, a bucket's bytes, and the one run of an instant's pieces (`ranges/audit.go`).
The totals are also a second check. A segment that was put together, and does not have them, is refused.

A row may also be put together from one copy's base and another's [patch](patches.md#bad-blocks).

A record that no copy can read, and that has not changed, stays in its bad block. So it stops only the commands that need it. Every transaction looks for an earlier outcome, though, and a filter sends one lookup in a hundred into a block that lacks the key.
A damaged leader therefore makes that lookup before it logs the command, and turns the command away if it fails (`replica/unreadable.go`).

| Design | Why not |
|---|---|
| A damaged store remembers which keys it has changed, as before | It forgets at each restart, and finding a bad block restarts the node. It also cannot supply a new version. That code is deleted. |
| Replay with guesses for the unknown rows, and accept what matches the totals | The totals do not cover versions. A row that was written again with the same values would go back to its earlier version, without a word. This was [built later](bugs/mending-stalls.md#a-row-beneath-a-bad-block), with a sum of versions. |
| A fingerprint of each record in the state, as the meta group has | It takes 8 bytes a row in a state that is saved every 5 s. |
| Put a single flipped bit right by the block's checksum | It does nothing for a sector that is gone. And one block of garbage in 65,000 is a single bit away from its checksum. |
| Count the outcomes of each epoch in the state | A split would have to scan them all, and it would not help where one is really lost. |

## The models

`ranges.TestATraceIsRightAfterEveryShortLog` runs all 28,561 logs of four steps over three rows, with each row hidden in turn, beside a sound replica. No record that the trace vouches for may differ, and no row but the hidden one may stay in doubt.
`ranges.TestATraceIsRightAfterRandomLogs` adds sharers, late and repeated commands, pins, epochs and splits.

Reading the machine for this found three ways in which one row's command bears on another row. A deletion raises the floor of every absent row. The highest write decides when a sharer has its turn. And an overdue attempt vetoes others. The trace keeps a bound on each.

## Cost

A sound node pays nothing. A mending opens a view on every member that is up, and looks up each record that the traced entries name. A damaged leader makes three more lookups for each transaction.
The trace must know every way in which a command depends on a record, so a new kind of command needs a case there.

## The rules at cluster version 6

A node that has only a bad block goes on voting. A replica that needs that block stalls, and takes the records of the member that has come furthest. If that has bad blocks too, the rest come from the other members and the log between them.
A row beneath a bad block is taken only as it was stored, and only if [its segment's sum of versions proves it current](bugs/mending-proves-old-rows.md) and its range has deleted no row since. A table that was made before cluster version 5 has no such sums, and after a change of columns a segment proves nothing until it is converted.
The store keeps each saved state twice, in different files. A replica that has lost both takes a peer's, or replays its log from the state that its range began with. The meta group keeps a fingerprint of each record, and so can [rebuild itself from all members' versions](restoring-the-meta-group.md).
