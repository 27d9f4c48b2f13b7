# A recovery can keep part of a transaction

**Found by** a model's reading of the code. It is open.

**How it shows.** A transaction writes to two ranges. One is recovered from a replica that never heard of it, or that has its prepare but not its commit, whose verdict has been forgotten. The other range keeps its half.

**The cause.** Once every range has logged a commit, nothing records which ranges took part.

**What is done.** Each source writes its prepared writes to a `.pending` file before its replica goes, so those of the second kind are not destroyed. The command warns of the rest before it asks.

**What was weighed for the first kind.** The rows of other ranges have their timestamps, but not their transactions' other keys, and a later write replaces them. A receipt exists only for a transaction with an idempotency key, and only for minutes.
So naming each torn transaction needs a lasting list of participants, written with every commit. That has not been built.

**The test** is `whole.TestARecoveryLeavesEachTransactionWholeOrNamesIt`, which is marked as expected to fail.
