# An export node took over 10 s to stop

**Found by** `e2e.TestNoRequestFailsDuringARollingUpgrade`, once, on crowded cores.

**How it showed.** An export node was killed 10 s after SIGTERM. That run's logs were not kept, so the cause below is inferred from repeating it.

**Cause.** Handing over, draining and the checkpoint each had a limit, but the tidying up after them had none. An export node empties its cache then, which had 800 to 2,600 files, and it gave its core away between files, as it does beside requests. On full cores that is five times as slow. A cache of production's size would have taken minutes.
Our first guesses were a connection that was adopted after the transport had closed, and a measurement that ignored its context. Reading the code showed neither.

| Tidying up, in that test on crowded cores | Stops | Seconds |
|---|--:|--:|
| Storage nodes | | At most 0.2 |
| Export nodes | 18 | 0.6 to 3.1 |
| Export nodes that keep their cores, with no limit, in a later run | 6 | 0.1 to 0.7 |

**Fix.** Every step of stopping has a limit, and they add up to 8 s. The last one gets a second, since the end of the process frees the sockets and the next start empties the cache. A cache that is closed no longer gives way.

**Cost.** A node with a large cache leaves some of it on its disk until it starts again, as it does after a crash.

**Test.** `node.TestANodeStopsHoweverLongItsTidyingWouldTake`.
