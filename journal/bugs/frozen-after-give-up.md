# Voters that were only frozen when they were given up serve old rows

**Found by** a model's reading of the code. It is open.

**How it shows.** Two voters of a range are frozen with their clocks, and an operator gives them up. Their table's deletion gets 204. They wake where they reach only each other, and answer point reads of it for up to 4 s.

**Cause.** A point read hears only from a majority of its own range, and [those two cannot tell](../pending-deletions.md#what-no-rule-can-tell) that any time has passed.

**What would fix it.** Every point read would have to hear from the meta leader too, which [made reads five times as slow](../confirming-reads.md) in release 0.3, and stopped them at each of its elections. We have not built that again.

**Test.** `whole.TestVotersThatWereOnlyFrozenWhenGivenUpServeNoDeletedTable`, which is marked as expected to fail.
