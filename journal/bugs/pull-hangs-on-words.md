# Padded text panicked the encoder of columns, and the table could not be pulled

**Found by** a model-run tester.

**How it showed.** With 60 addresses padded to 2,000 characters, or one blank scan in base64, nodes logged `index out of range`, and `pull` tried the piece until it gave up.

**Cause.** Sorting a vocabulary renumbered the words' indexes, but left their keys in the old order. `firstWords` then added up the lengths of the wrong words, and ran off the end. No bytes were wrong, since its result only chooses between two encodings.
The deeper cause is that an optimisation could fail a download: nothing stood behind the encoder.

**Fix.** `renumber` moves the keys with the indexes, for every caller. And `render.packOr` stands behind every use of the encoder: after a panic, or a block that does not decode to its rows' text, it logs the fault and sends the rows as compressed text, which every client already reads.

**Options that lost.** A fallback in the client would cost nodes nothing, but would not help released clients, and nodes decode cached blocks too. Catching only panics would miss a block that is wrong or past the decoder's limits.
Rows that are picked for one client's `--base` are not decoded again, since that client checks them and otherwise fetches the whole piece.

**Cost.** A node decodes each block once after packing it, for all partners together. In `BenchmarkPiece`, decoding 4 MiB took 3 to 7 ms, beside 19 to 39 ms to print and pack it, on three busy cores.

**Tests.** `columns.TestShortFirstWordsAndLongCommonOnes` and `render.TestRowsThatCannotBePackedAreSentAsText`. Tidy test data had hidden the bug, so every encoder now also has a `FuzzUneven` test.
