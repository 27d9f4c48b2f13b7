# A wall clock that was ahead made a repeat apply twice

**Found by** a model-run test of the core.

**How it showed.** An `add` with an idempotency key committed. The only node restarted with its wall clock an hour ahead, and the client repeated the request 0.6 s after the first copy. It was applied again. A cluster of three did the same if all restarted and two clocks agreed.

**Cause.** The cluster's time takes the length of an outage from wall clocks, and ranges dropped outcomes by that time. A lease is safe if an outage is counted too long, but an outcome is safe only if it is counted too short.

**Fix.** A node notes when its copy of the time leaps: when it is first told the time, or is told one that is over a second ahead of its count. For the next 12 minutes its commands carry the end of that period, and no range drops an outcome before then.
An outcome that is dropped afterwards has been kept for 12 minutes that a running node counted. The commands that drop pins and split ranges no longer carry a time. Old entries lack the field, and replay as they did.

**What was weighed.** A range could have counted at most a few seconds for each command, with no help from nodes. But it cannot tell a leap from a quiet day, so a quiet range would have kept its outcomes for months, and a job that sends the same key and body every night would have been taken for a repeat.

**Test.** `ranges.TestOutcomesOutlastALeapOfTheClock` and `node.TestCommandsKeepOutcomesForAWhileAfterTheClockLeaps`. On real nodes, the repeat now gets the first timestamp, with one node and with three.

**Cost.** A command is one byte longer, or nine for 12 minutes after its node starts. Any node's start keeps outcomes up to 12 minutes longer in the ranges that it writes to. A clock that is ahead still takes its error from the day for which an undated outcome is kept.
