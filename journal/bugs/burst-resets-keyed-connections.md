# A burst on many connections had some of them reset

**Found by** a model-run test of the fix for [slow clients](slow-clients.md), which caused it.

**How it showed.** At `--memory-limit 512MiB`, 1,000 to 1,900 connections with valid keys each sent a put of 5 KB at once. In some bursts 9 to 117 were reset with no answer, where the promise is 429. It did not show at 4 GiB with 8,000 connections.

**Cause.** Every request's first read of 4 KiB counted against the budget for headers until its key had been checked, although most of it was body. About 500 requests at that point passed the budget, and the oldest were closed.

**What failed.** We guessed that the requests were queued at the budget's lock or at the check of the key. So we made the charges free of locks, and lowered a charge as soon as its header was parsed.
That was worse: 3 of 16 bursts lost 250 to 564 connections, where 2 of 16 had lost 9 and 18. The runtime can hold hundreds of goroutines between a read and the handler, so no fix may depend on that time being short.
Making requests wait for the budget was dropped on paper, since strangers who kept it full would have delayed everyone.

**Fix.** A connection that has not shown a key is read 512 bytes at a time, so a request is charged for its header and little else. The budget has 1,024 bytes for each connection that may be open.
TLS reads a whole record before it gives any text, so the text is now metered above TLS, and the records below it count for a thirty-second of their size, since they are not parsed.
For that the server is given a wrapper and not a `tls.Conn`, and the wrapper answers plain HTTP as `net/http` did. In 24 bursts of 1,800 connections, none was reset.

**Test.** `listener.TestABurstOfRequestsWithKeysClosesNoConnection`, which fails with reads of 4 KiB. `listener.TestAnUnfinishedHeaderOverTheBudgetIsClosed` and `listener.TestPlainHTTPAtATLSPortIsToldSo` hold what the wrapper could have broken.

**Cost.** A plain request of over 512 bytes takes one more system call, and one more for each further 512 bytes of header. Streams take none. A failed TLS handshake is no longer logged at the debug level.
The budget is still passed if most connections are in the middle of headers of over 1 KiB at one moment.
