# A copied `ADVERTISE` evicted a running node

**Found by** a model-run test of the operator's tools.

**How it showed.** A fourth machine was started with the third's `node.env`. Its join marked the third as lost. That one set its data aside and joined again, which marked the fourth as lost, about twice a second.
With `rebuild-interrupted`, up to all 100 ranges ended.

**Cause.** The meta group believed the address in a join.

**Fix.** The meta leader calls that address, and the token that answers must be the joiner's. The same goes for a member that announces a new address. The refused node logs that its `--advertise` may name another machine.
An old copy of a folder cannot retire the member that is running from the original, for the same reason.

**What was weighed.** Refusing while the old member sends heartbeats would let the newcomer in whenever the real machine was rebooting, and would delay every honest replacement by the time that silence takes to show.

**Test.** `control.TestNobodyTakesAnAddressAtWhichItDoesNotAnswer`.

**Cost.** A join takes one more call. A node that the meta leader cannot reach cannot join; it could not have been given a replica either.
