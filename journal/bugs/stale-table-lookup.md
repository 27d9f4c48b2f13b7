# `Get` said `table_not_found` for an acknowledged row

**Found by** a model-run test that checked a record of clients' requests.

**How it showed.** One goroutine polled for a table over a link of 50 ms. Someone made the table and committed a row. A second goroutine then called `Get`, and got `table_not_found` in 45 of 120 reads.

**Cause.** Callers share the lookup of a table's definition. The second caller joined a lookup that had been sent before it began, and took its failure for an answer.

**Fix.** A caller that has joined a lookup which fails looks once more. That lookup begins after the first has ended, and so after the call began.
A shared lookup that succeeds can be stale too, so `Get` now fetches the definition again whenever the key does not fit it, and not only when the definition came from the cache.

**A wrong guess.** `singleflight` reports `Shared`, but it does so to the caller that began the lookup as well. That one would have waited out `RetryFor` twice in an outage.

**Test.** `client.TestAReadDoesNotTakeTheFailureOfALookupThatBeganBeforeIt`.

**Cost.** A read of a missing table may take a second round trip. In an outage, the first call on a table may take up to twice `RetryFor` to fail, if it joined another's lookup.
