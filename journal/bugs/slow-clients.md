# Slow clients took a node's memory, descriptors and room for bodies

**Found by** a model-run stress test, in three parts. The manual had listed the first as an exception to `--memory-limit`.

| How it showed | Cause | Fix |
|---|---|---|
| 1,900 connections of one partner, each with an unfinished header of 3,700 short lines, took a node past 512 MiB. | `net/http` keeps about 0.5 MiB for such a header. Only connections that had *never* shown a key counted against the budget for headers. | Every request counts until it has shown a key. A header that does end is refused with 431 if it has over 200 lines, since a call keeps it. |
| 5,000 connections that sent nothing stayed open, with a cap of 2,048. | The port waits 10 s for a first byte, to tell peers from users, and only then does the HTTP server count a connection. | Only 64 connections get those 10 s. Another 64 get 50 ms, and the rest wait in the kernel. A peer speaks at once, and dials again if it is mistaken for a user. |
| Two uploads that announced 16 MiB and stalled at 140 KB made every other body over 128 KiB get 429, for a minute. | A long body reserves its whole length, so that bodies cannot deadlock on parts of the room. | While others wait, a body that lags is broken off with 429. Bodies of up to 2 MiB also have some room to themselves. |

A body lags if 1.5 s pass in which it brings less than a fortieth of its length, or less than 32 KiB. Mere silence would have been too weak a test, since a byte a second passes it.
A fixed least speed would have made parallel uploads on a slow link break each other off for ever. At this pace a large body could not have arrived in its minute anyway.
The count of a header starts again when `net/http` says that the connection is idle, and not when the handler returns, because the server may still read and discard the rest of a refused body.

The first fix for headers held in one run, at 392 MiB, and failed in the next, at 533. An evicted connection's charge was dropped when it was closed, but its header lives until its goroutine runs, and that was queued behind 1,900 others with bytes to parse.
So the charge stays until the connection has ended, and no more headers are parsed while such charges are over the budget. Six runs then peaked between 349 and 377 MiB.

**Test.** `listener.TestHeadersWaitUntilEvictedOnesHaveGone`, `listener.TestEachHeaderCountsUntilItHasShownAKey`, `listener.TestAHeaderOfTooManyLinesIsRefused`, `transport.TestFewSilentConnectionsAreKeptFromTheHTTPServer`,
`admission.TestABodyLosesItsRoomOnlyIfItLagsWhileAnotherWaits` and `api.TestStalledUploadsGiveWay`.

**What is left.** The start of a header that is pipelined behind an authorised request's body is read with that body, and is not counted.

**Cost.** Each plain request takes the lock of the node's connections three more times. Streams do not. A flood of silent connections slows accepting to about 1,300 a second. Bodies may take 32 MiB more on a large node.
