# A node whose compaction had met a bad block never started again

**Found by** a model-run test of the fix for [one bad bit on each of two nodes](two-flipped-bits.md).

**How it showed.** With a flipped bit on two nodes of three, under plain writes, all 12 ranges answered 503 for good, though every row had two good copies.

**Cause.** A damaged node that cannot be spared restarts, and holds any goroutine that meets the bad block. If a compaction had found the block, that compaction was still due. It began inside `pebble.Open`, which waits for it,
so the node never voted. The first fix's tests had met their bits only by reads, while on a store that takes writes a compaction is the likeliest reader of a cold block.

**Fix.** A damaged store starts no compaction by itself, and its commits do not wait for one.

**Test.** `store.TestADamagedStoreOpensAndTakesWritesThoughACompactionIsDue`.

**Cost.** Until a damaged node is rebuilt, its store only grows, and its lookups get slower.
