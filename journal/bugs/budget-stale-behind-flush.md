# A node whose budget was full granted a new instant

**Found by** `TestTheBudgetTakesTheCacheThenNewInstantsThenTheInstantThatFreesMost`, in CI on a busy disk.

**How it showed.** History's files had been over 86% of `--export-disk-bytes` for 2 s, and an export of a new instant was admitted. The limit for that is 85%. Creating that export took 4.8 s, where the others took 0.2.

**Cause.** Near the limit, the loop that measures the budget saves the replicas' buffers and flushes the store, to learn history's true size. It reported nothing until that flush was durable.
So for as long as the disk took, heartbeats carried the figure from before. An excess would have gone unreported in the same way, and the cache kept its limit.

The loop had not changed since `3411b207`. That commit and the one that failed each passed 2 of 2 runs on crowded cores, since it takes a slow disk and not a slow core.
We have no trace of the run in CI. With 5 s added to each flush, the test failed at the same line in 1 of 2 runs before the fix, and in 0 of 2 after.

**Fix.** The loop waits 250 ms for its flush, and then measures and reports without it. It begins no other flush until that one has ended.
Not waiting at all would have made every report near the limit a round later on a sound disk.

**Test.** `upkeep.TestTheBudgetIsMeasuredWhileAFlushWaits` fails without the fix. The test that failed is unchanged.

**What is left.** History that is still in a memtable counts only once the flush has ended. The loop also still waits while it deletes cached pieces.
