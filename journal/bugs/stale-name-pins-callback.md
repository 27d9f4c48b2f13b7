# Two seconds of stale DNS kept restarted nodes waiting for good

**Found by** a model-run test of [calling a starting node back](copy-with-same-advertise.md), which caused it.

**How it showed.** Two nodes of three restarted with each other's IP addresses, and their names followed 2 s later. Both went on logging that their peers did not reach them.

**Cause.** The first call back had connected to the wrong process. Each later one used that connection, and so kept it from being forgotten.

**Fix.** A process answers whether the number is its own. If it is not, the caller drops the connection, and so looks the name up again.

**Test.** `peers.TestACallBackReachesANodeOnceItsNameLeadsToIt`.

**Cost.** While a twin waits, its peers make up to ten connections a second to its original.
