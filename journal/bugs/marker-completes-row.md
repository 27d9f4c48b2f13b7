# The failure marker completed a cut row

**Found by** model-run tests of the clients and of loading.

**How it showed.** In `pull -o - --format csv | tidemark load`, `pull` was killed in the middle of a write. `load` stored a balance of 672446119865060241411268.96 as 672.00, and then failed.

**Cause.** The CSV marker began with a line feed, to stand in for a header that never came. After a cut in a row's last field, that made the half row whole. The marker had been tested only with readers that take all or nothing.

**Fix.** The marker spoils the field that it lands in before it ends any line. It starts with a byte that is not UTF-8, and has a quote that is wrong both inside and outside quotes. [The same change](csv-marker-accepted.md) made two lenient readers refuse it.

**Test.** `pull.TestAMarkerNeverCompletesACutRow` cuts a stream at every byte, and reads it row by row.

**Cost.** None.
