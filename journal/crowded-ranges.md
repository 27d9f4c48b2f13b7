# One range must not take the places of all

## The problem

A node bounded its transactions for each leader, and the Go client its commits for each node. Transactions that waited for one hot or stuck range filled both, also at their other leaders. Cold writes then waited 4 s in the client.

## The rules

- **In a node,** a transaction that needs a crowded range counts only against that range, and any other leader of its own whose window has been cut. A range is crowded once it has 32 transactions, and a quarter as many as count against leaders.
  In a model with one range stuck, 8,511 others were refused without this, and some waited 2 s. With it none was, and none waited over 50 ms.
- **In the client,** a range may hold only twice as many places as are free. A fixed share would let two or three stuck ranges take all.

A window for every range in place of every leader would not bound a node that leads hundreds.

**What failed.** At first a waiting commit counted for all of its ranges. The cold ranges of the stuck transfers then looked crowded too, and their other commits queued with those. It now counts only for its most crowded one.

That in turn let such transactions swamp their other leaders, since a range's window hears only from its own. In a model, the other leader's rounds took 5 s; counting against a cut window keeps them under 1 s, at the same rate.
`TestTransactionsForASwampedLeaderAreRefusedAndWriteNothing` had failed now and then, by where the ranges were led. We first blamed the test's probe, and four other probes still failed 12 to 31% of the time. With the rule, the unchanged test passed 30 times of 30.
The price is that a stuck range's transactions can take places at a leader that is swamped already.

## An overload that outlasted its cause

At 15,000 transfers a second the benchmark never finished, with the old nodes or the new. Its clients had 11,000 connections being dialled. A call went as a plain request whenever its stream was full, silent or not open yet,
and Go goes on dialling for a request that has been given up. Now only 64 calls at a time go around a node's stream.
Bounding that only once a stream had been opened was not enough, since a new client begins with such a burst. With the bound from the start, the same load committed everything.

A refused client is now told to come back within 3 s, where it was 5.

**What is left.** The benchmark's relays share a process with its clients. If that process runs out of CPU, the modelled network stops too, and such a run can still fail to recover.
Reads of a range that has just gone down still counted against their node's limit of calls. [They now have a share of it](ending-an-overload.md#a-cold-start-on-64-machines).
