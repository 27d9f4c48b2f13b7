# PostgreSQL took the whole failure marker for a header

**Found by** a model-run test of [the new marker](marker-completes-row.md), which caused it.

**How it showed.** A CSV stream failed before its first line. With the client encoding SQL_ASCII or LATIN1, `COPY ... CSV HEADER` loaded no row and committed.

**Cause.** In those encodings the byte 0xff is valid. To PostgreSQL a quote anywhere opens a field, so the marker's one quote put all of its lines into the header, which is discarded unread. The test had used only UTF-8.

**Fix.** The quote and the bad lines come twice, so they stand outside quotes once, wherever the stream was cut.

**Test.** `e2e.TestAFailedStreamFailsItsReader` has a reader in LATIN1.

**Cost.** None.
