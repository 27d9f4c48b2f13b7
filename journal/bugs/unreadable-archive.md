# An archive with an empty manifest stopped every recovery

**Found by** `whole.TestNodesThatHaveAllLostStatesStart`, in one of about 24 runs.

**How it showed.** `ranges recover` kept getting 503, since a damaged node could not open `store/before-salvage`: "pebble: malformed manifest".

**The cause.** An archive is a Pebble checkpoint, which copies as many bytes of the manifest as the manifest's writer has written. After `Open`, Pebble 2.1.7 has no such writer until its first flush or compaction, and takes the size to be zero.
A start nearly always flushes, since it finds the empty write-ahead log of the last one. It finds none if the last start ended between its own flush and making that file, and a compaction that meets a bad block can end it just then.
A salvage then makes its archive before any change. We found this by reading, since only a manifest with no record gives that message. Our first guess, that any quiet start would do, was wrong, and its test passed without the fix.
Cutting a start short gives the very message every time. And in several hundred more runs of the story, four made such an empty manifest, and passed with the fix.

**The fix.** An empty manifest is replaced by the store's file of the same name, which Pebble never appends to. That also mends an archive of an earlier release, while the store still has the file.
An archive that cannot be opened all the same is passed over like a bad block, with an error in the log, so the recovery ends, and its plan names the keys that have no replica. Forcing a flush first would have mended no old archive, and needs room on the disk.

**Tests.** `store.TestAnArchiveThatIsMadeBeforeTheStoresFirstChangeHasItsRows` and `store.TestAnArchiveWithAnEmptyManifestStopsNoRecovery`. The story that found it has lost its mark.
