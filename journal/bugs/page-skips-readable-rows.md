# A recovery could take an outdated row for the current one

**Found by** a model of the store's rows, with several versions of a row in one file.

**How it showed.** A damaged store's page had an earlier version of a row, and did not list it as shadowed. So a recovery would have served it.

**The cause.** Two readers disagreed on what can be read. A page walks each file, and after an error it passes over the rest of the block, or the rest of the file if the index is bad. The check for shadowed rows looks each key up, and asked only whether a *bad* block may have a later version.
A later version in a sound block that the page had passed over met neither. That happens in two ways. Pebble keeps a key's earlier values in blocks of their own, so one of those can fail in the middle of a sound block. And a file of a few megabytes has an index of several blocks, of which the page gave up at the first bad one.

**The fix.** A page remembers the sequence number of each version that it has, and a row is shadowed if any file has or may have a later one. Teaching the page to read further would have cured only the ways that we know.

**The tests** are `store.TestNoReaderTakesAWrongRowFromAmongBadBlocks` and `store.TestARowIsShadowedByALaterOneBeyondABadBlockOfAnIndex`.
