# Two pulls killed every export node

**Found by** a model-run test of the clients. A model's review of the code found the second cause, and listed the other places.

**How it showed.** On a table with [a sparse column of identifiers](pull-panics-on-nulls.md), one partner pulled a snapshot as NDJSON and another as CSV. Both export nodes died.

**Cause.** An export node makes one format's columns from the other's, and so ran the decoder that panicked. It did so on a goroutine of the prefetcher, and a panic
on any goroutine ends a Go process. net/http recovers only its own, and nearly all work on pieces runs on others. Even net/http's recovery did not help the handler for peers:
that did not defer stopping its keep-alive goroutine, which then wrote to a finished response, and panicked in its turn.

**Fix.** `system/contain` turns a panic into an error that names the six innermost calls. It surrounds:

- on nodes: fetching, prefetching and filling pieces, a request's watch, the listing of pieces (singleflight panics again where nothing can recover), the handlers
  for peers' pieces, reads and observers, requests to the meta leader, and the firing of a schedule;
- in the Go client: a download's fetches, lister and keep-alive, the checker, and the lookups of routes; and the conversion of row groups for Parquet.

A panic in a scan counts as that replica's failure, so the other replicas are asked. The next round uses neither an older rendering nor the other format, so it goes round a bug in those too.

Two things that lie inside contained work still end the node. A scan may first have its replica save its buffer, and half of a save must not be built on. And the oracle is not trusted after a panic.
The apply loop, Raft and the log writer have no recovery.

Containing a panic can turn it into a hang. A fetch that failed before it took its turn at the earlier copy never passed that turn on, so the wait for a turn also ends with the download.

**Tests.** `export.TestAPanicInAScanCostsOnlyThatAttempt`, `client.TestAPanicInTheClientsGoroutinesEndsOnlyTheCall`, and those of `contain`. The recoveries in the router and the meta leader have no test of their own.

**Cost.** None that was measured. A bug that used to crash a node shows as an error in its log, and as 503.
