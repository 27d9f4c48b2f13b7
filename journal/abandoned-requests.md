# Requests that outlive their clients

## The problem

At `5a602bf` the fault suite failed once, on a machine with a load average of 60. A minute after the last export had ended, 24 instants were still pinned.
That is the most that one schedule keeps, so a schedule that the suite had deleted was still firing. The run's logs were not kept, and two more runs of the same seed passed.

The run had paused a node, and the suite gives up on a silent node after a second and asks another. We reasoned that the first copy of the request to create the schedule
had waited in the paused node's socket, and had run after the delete. `TestAnAbandonedAdminRequestHasNoEffect` does this on purpose, and it failed. So the fault is real,
although we cannot prove that it caused that run's failure. A late `DELETE` of a table that has been made again is of the same kind, and would lose data.

## The options

| Option | Verdict |
|---|---|
| Call the suite wrong, since a request with no answer may take effect at any time. | That is true, but an operator cannot act on it. |
| Rely on `net/http`, which cancels a request when its connection closes. | That was the old behaviour. It notices only after the body has been read, and by then the command is on its way. |
| Have each command carry the version of the catalog that its node had. | A node that resumes fetches the catalog before it serves, so the version would be fresh. |
| Idempotency keys for every admin call, remembered past a delete. | It closes the whole gap, but only for clients that send them. Not built. |
| **Ask the socket whether the client has hung up, before an admin's change begins.** | Chosen. It needs nothing from clients, and costs one system call on a rare path. |

## What is left

A node that is paused in the few milliseconds between that check and the meta leader's answer still sends the command when it resumes. So does one whose client's close was lost,
or was hidden by a proxy. The check exists only on Linux. Transactions and exports do not need it, because they have idempotency keys.

That last sentence was wrong, and the option that was not built was needed after all. [At most once](at-most-once.md) has the rest of the story.
