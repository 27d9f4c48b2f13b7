# Bad blocks in several ranges stopped a rebuild for good

**Found by** a model-run test of the fix for [one bad bit on each of two nodes](two-flipped-bits.md).

**How it showed.** One node of three got a new disk. The other two had bad blocks in 12 different ranges each, so every range had a sound copy. 16 to 18 of 25 ranges stayed under-replicated, with no progress.

**Cause.** A damaged node holds any goroutine that meets a bad block. A snapshot's goroutine also had one of the node's three slots for sending, and kept it. After three, the node sent nothing.
The watchdog that hands a stalled range to another voter runs only once a snapshot has a slot, so the node's other ranges were not handed over either.

**Fix.** A snapshot is read on a goroutine of its own. When the watchdog fires on a damaged node, the sender leaves that goroutine behind and frees the slot. The watchdog also covers taking the replica's lock, which a held apply may have.

Freeing the slot is not enough. Raft asks again, and each try would leave another goroutine behind, with a view that pins the store's memory and files. So a replica with a held snapshot starts no other.
If it is asked for one, it waits 15 s without a slot and hands the range on. The wait keeps two nodes that both have a bad block in one range from passing it back and forth several times a second.

**Test.** `replica.TestASnapshotThatMeetsABadBlockGivesUpItsSlotAndIsNotRepeated`. In 30 of 31 runs of the original case, the cluster became whole, mostly in 60 to 100 s.

**Cost.** Each bad range that a rebuild met took a slot for 15 s. A snapshot now [reads around a bad block](next-block-stalls-rebuild.md), so that no longer happens.

**What is left.** In the other run, one range was still under-replicated after 150 s, and its logs were not kept. 28 further runs with logs did not repeat that, but a later test did, and found [a cause that fits both](next-block-stalls-rebuild.md).
