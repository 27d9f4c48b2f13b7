# A member with another's address made healthy nodes fail writes

**Found by** a model-run test of the fix for [same-advertise](same-advertise.md).

**How it showed.** A member was restarted with a running member's `--advertise`. The two healthy nodes answered 16 to 18% of writes with 504 for as long as it ran. Nothing was lost.

**Cause.** The meta group refused the address, but peers had already taken it for a move. They keep one connection for each address, so the two nodes kept replacing each other's.

**Fix.** A peer that vouches says which member it is connected to at the asker's address. While that is another member, the node does not start, and logs why.
It waits instead of exiting, because the connection may be a dead one when two nodes have swapped addresses.

**Wrong guess.** It seemed that the node could ask its own address who is there. The transport answers such a call itself, without dialling.

**Test.** `TestAMemberWaitsWhileAnotherRunsAtItsAddress`.

**Cost.** The answer to a starting node has one more field.
