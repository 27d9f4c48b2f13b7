# Three kinds of test failed on a busy machine

**Found by** our own [crowding and freezing](../intermittent-tests.md) of the tests, which left these open. None was a bug in the product.

## `TestInterface`

**Cause.** Its caller never repeats a request, and a node that other tests had starved for 4 s rightly answered 504.

**Fix.** It runs alone, which adds about 12 s. Letting it repeat would have hidden a 504 that users get for no fault, which it has found before.
It can still fail if something outside the tests starves the machine.

## The tests of exports that allow no retry

**How it showed.** With the process stopped for 0.5 s again and again, 9 of the seeds of `TestEveryInstantMatchesTheModel` failed.

**Cause.** The nodes and their client share that process. After a stop, the client finds a node silent, and so does one node the other. We had blamed only the client, and five of the nine had a node's retry.

**Fix.** Each test's table watches for a gap of 250 ms in the process's running. Only in the 3 s after one are the nodes' retries left uncounted, and those of the client that its clock caused.
At first one gap excused the nodes' retries for the whole test, which a second reading of the tests found too lenient.
A retry for wrong bytes, or the client's for an error, always fails the test. A first version allowed only for silence, and one seed still failed. We took that for the client's other limit, on a node that is much slower than the rest.
With both allowed for, the frozen run passed. A simulated clock would be exact, but these tests use real sockets between the nodes.

## The bench's descriptors

**How it showed.** Six copies of the bench's tests on one busy core each reached the limit of 20,000 descriptors.

**Cause.** The bench offers a fixed load, and opens a connection for each request that is unanswered. That was half of it: with the client held to 64 connections, one copy still reached 17,000.
Its goroutines showed 13,662 requests waiting for the fake cluster's mutex. Their clients had given up and dialled again, and each kept its socket open.

**Fix.** The tests' client has at most 64 connections, and the fake drops a waiting request whose client hangs up. A partner of the bench always uses its own link, whatever transport the rest is given.
The peak on that core was then 6,240. Six copies on four busy cores passed in under 30 s, with at most 1,469 descriptors.

**What is left.** With less than a sixth of a core each, the copies did not finish in 200 s, since the load takes the time that the partners need.

## The fault suite's false alarms

The one in the journal blamed `pull` for an instant that a full disk had ended. The check accepts [that end, and no other](weakened-tests.md).
The others come from [starved cores](starved-suite.md), and are not false.

**Cost.** None to the product.
