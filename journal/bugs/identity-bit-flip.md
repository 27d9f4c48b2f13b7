# One flipped bit in `identity.json` went unnoticed

**Found by** a second model-run test of the operator's tools, from a lead of the first.

**How it showed.** With its id changed from 3 to 2, a node passed for node 2, failed half of its calls, and was never rebuilt. With a bit of the cluster's name changed, it waited for peers for ever.

**Cause.** Any valid JSON was believed. It was the one file in the folder without a checksum.

**Fix.** The identity has a CRC-32 of its fields, sorted and without spaces, so a field that the reader does not know counts too. The epoch is left out, because it is only a guess that the nodes vote on.
An identity of format 3 must have the checksum, so damage to that field's name is noticed as well. Nothing in a damaged identity is used: the node asks the cluster to give up whichever member was at its address.

**Test.** `folder.TestNoFlippedBitChangesAnIdentity` flips every bit in turn.

**Cost.** The file cannot be edited by hand. One of an earlier format has no checksum until it is first saved.
