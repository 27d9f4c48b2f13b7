# DuckDB and Python accepted a failed CSV stream

**Found by** a model-run test of the clients.

**How it showed.** When no export could be made, the stream was only the marker. DuckDB took it for the header of an empty table, and replaced yesterday's 1,000 rows with that. Python's `csv`, as cron runs it, took the marker for a row anywhere.

**Cause.** The marker relied on a bad quote, a byte that is not UTF-8, and lines with different numbers of fields. DuckDB's sniffer passes over the first line and picks a dialect that fits the rest. Python's reader minds none of the three by default.

**Fix.** Every line of the marker has the bad byte, so some row has it under any dialect. And the marker's field is longer than 128 KiB, which is the one thing that Python refuses by default.

**What was tried.** Three markers were each appended to two sample files cut at every byte, 75 streams in all, and given to DuckDB 1.5.1 and Python 3.11. With the bad byte only in the first line, DuckDB accepted 13 of them, among them every cut of the file with one column.
With it in every line, neither reader accepted any. A stand-in header, which the finder suggested, needs the guard process to know whether anything has been written, and it cannot.
The padding does not fit in an environment variable, so the guard's `printf` makes it. In a zstd stream it is 128 blocks of four bytes, which fit the window of any frame.

**Test.** `e2e.TestAFailedStreamFailsItsReader` now has Python among its readers, and `pull.TestTheGuardWritesTheWholeMarker` covers the guard. DuckDB was tried only in a one-off run.

**Cost.** A failed CSV stream is 128 KiB longer.
