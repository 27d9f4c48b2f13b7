# A rotation stopped the table that waited for its turn

**Found by** a model-run tester.

**How it showed.** A pull of two tables with `--limit-rate`, as Parquet or as slices, failed with 401 at the second table if its key had been rotated during the first. A pull without a SHA-256 that did outlast a rotation was not recorded as verified.

**Cause.** A table learned its export's URL and manifest, which need the key, only when its turn came. And ending an export by its URL could report a copy only by its hash.

**Fix.** Every table of a folder does what needs the key at once, and only the downloads take turns. An export can be finished by its URL with no hash.

**Test.** `e2e.TestATableThatWaitsForItsTurnOutlastsTheRotationOfItsKey`.

An export that is still preparing when the old secret ends has no URL yet. That pull holds no right any more, so it must stop.

**Later.** A URL now [ends with its secret](rotation-keeps-urls.md), so a pull stops with that, and goes on when it is run with the next.
