# A node ended an export that held next to no disk

**Found by** a model-run tester.

**How it showed.** With `--export-disk-bytes 32MiB`, one export held 60 MB of repetitive NDJSON in 1.2 MB of files, and another 40 MB that did not compress. The node ended the first, and then the second, which alone would have done.

**Cause.** The limit is on files, but instants were chosen by their NDJSON. The guard of a filling disk compared the two units directly.

**Fix.** Both choose from one count, in which each table's history has the weight of its files. That is measured only while something must end.

We did not measure each range's buckets apart. The store's estimates go by whole blocks, and most buckets of one range are smaller than that. So within one table, history is still taken to compress alike.

**Cost.** One estimate for each bucket of each table, at each survey of a node that is over a limit.

**Test.** `upkeep.TestAnInstantWhoseHistoryCompressesWellIsSpared`.
