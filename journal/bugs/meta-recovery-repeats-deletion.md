# After the meta group's recovery, a retry deleted a later table

**Found by** a model-run tester. No release has this recovery. One of its two ways in came with [an earlier fix](meta-recovery-prefers-dead-tail.md).

**How it showed.** A DELETE with an id gets 204. Two of three nodes are lost, and the recovery keeps the deletion. The name is used again, and the same request is sent again. It deleted the new table or key.

**Cause.** The recovery kept a change and not its outcome, in two ways.

- It forgot the outcomes at the end of the founder's log, so that none could claim a change that had been left out. But most such changes are kept.
- It took changes from another node's cached catalog, which has no outcomes.

**Fix.** A request that is known to have come, and whose outcome is not known to stand, is neither carried out again nor called a success. It gets `condition_failed`, and is told to look and to use a new id.
That is an ordinary record of an outcome, so every release reads it alike. From version 5 the catalog lists the ids of the last 256 changes by name, so that a cache names its requests. A change with `If-Match` is left out, since its tag guards it.

| Option | Why not |
|---|---|
| Forget an outcome only if its change was left out | Where a later leader's catalog is taken, nothing says which entries of the log it had. |
| Demand `If-Match` for every name that the recovery found changed | It would have to hold for good, and the commands send none by default. A name that came and went unseen would be missed. |
| List every id in the catalog | That part of the catalog is sent with each of its changes, hundreds of times a second. |

**Cost.** Up to 4.6 kB in the catalog. A retry across a recovery gets an error where it might have had its answer.

**Test.** `recovery.TestNoRetryRepeatsAChangeThatARecoveryHasKept`. The earlier fix's test now expects an error where it expected the retry to be carried out, and still allows no false success.

## What was left

A change of which no survivor had a trace could still be repeated. [A date in each retry](meta-recovery-first-sent.md) has replaced the list of ids.
