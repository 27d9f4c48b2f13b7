# Point reads show half of a source's transaction

**Open. Found by** a model-run review of the manual, which [admits it](../../docs/sources.md#writing-and-reading).

**How it shows.** A transaction of PostgreSQL changes two rows. One point read has the first row's new value, and a later read has the second row's old one. It takes a source that is split: within a large transaction or a fresh copy, or written in parallel.

**Cause.** The follower then writes one transaction of the source as several of the cluster's. Exports get the last whole instant, and scans and reads of several keys get 503, but a point read is served from the present rows.

**Options.** None has been tried. Point reads could get 503 too, which would stop them for as long as a fresh copy takes.

**Test.** `whole.TestPointReadsShowNoPartOfASourcesTransaction` is marked as expected to fail.
