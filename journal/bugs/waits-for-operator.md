# Ranges waited for an operator where plain Raft would serve

**Found by** model-run testers, as [a move that was given up](aborted-move-locks-original.md), and as a reboot just after a third node of five had died.

**How it showed.** One node's process was killed. Within 15 s another was stopped in order and started again, and every table answered 503 until a vouch.

**Cause.** The dead voter had not been demoted yet, so the two that ran could not confirm each other.

**Fix.** **A node that stops in order first has the crashed voters demoted that its restart would need.** A node has crashed if its machine refuses connections, and it has not told its peers that it was stopping.
Only the time of a demotion changes, which the model of the quorums already leaves free.

| Option | Against |
|---|---|
| Trust a disk that shows an orderly stop | A restarts from it and goes on with C, is put back to it, and goes on with B. |
| Also demote a node that is merely silent | It may be paused. It would return confirmed, and serve beside the third, where a pair waits for the node that has stopped. |
| Also demote one that has stopped in order | Every shutdown of a cluster would change all of its ranges, and leave some joint. |

**Cost.** Such a stop takes up to 3 s, and ranges that are not done by then wait as before. If the stopped node never returns, a cluster of three needs `nodes give-up` where it needed a vouch. Any stop takes up to a second longer beside a peer that has just hung.

**Tests.** Those of `whole/crashes_test.go`.

## A restart beside a machine that has gone silent

A machine that loses power refuses no connection, so the fix passes it over. That is the very node that may never return.

**A try that was undone.** A node that stopped also waited, for up to 6 s, for a voter that did not answer its farewell, and the meta leader demoted that one after 3 s of silence.
On three real nodes, of which one was frozen as another restarted, a write then went through after 7 to 8 s, where nothing had served in 25 s.

But a model-run tester paused one node for 4.5 s while another was stopped for maintenance. The paused one came back without its vote, so nothing served until the stopped one returned, and no vouch could end that. Release 0.4 serves on.
We had seen this cost and accepted it, wrongly: it puts a wait that only `give-up` ends in the place of one that a vouch ends. Waiting out the usual 15 s would avoid it, but a node must stop within about 5 s.

**Tests.** `whole.TestANodeThatStopsDuringAnothersShortPauseLeavesThatItsVote`, and `whole.TestANodeThatIsRestartedJustAfterAnotherMachineGoesSilentNeedsNoOperator`, which is expected to fail.

## Three rules that were tried in the model

Each was added to a copy of the model in `storage/quorum`. None was built.

| Rule | For | Result |
|---|---|---|
| A leader that is confirmed commits with any majority. | A crash in row 1 | Unsafe. After 4,086 states of a group of three, a term has two leaders. |
| A replica is confirmed once an entry from after its start has committed and it has applied every change of members, though it lacks that entry. | Rows 3 and 5 | Unsafe in a group of five and during a swap: it votes a second time in a term that it has forgotten. The other 15 searches pass. |
| The same, but it has also reached that entry's term, and gives no vote in it. | Rows 3 and 5 | The three searches that had failed now pass, with up to 26 million states. The others were not repeated. |

The third looks sound. It would shorten row 3 from the time that a node takes to catch up to one round trip. It was left because the refusal to vote must also pass to a process that [inherits its confirmations](../../internal/storage/replica/trust.go), and there was no time to have that attacked.

## Which waits must stay

The numbers are the rows of [the table of waits](../confirmed-replicas.md#where-this-is-less-available-than-plain-raft). Each proof gives a second history, in which the running nodes have the same bits and messages as in the harmless one, and serving would lose a write.
They assume the fault model, that no clock bounds a pause, and that two voters of three commit without the third, as they must if one may fail.

Another model checked them. **Those of rows 1 to 10 and 13 hold only for a cluster of three**, since in a larger one a commit could be made to leave a note on a node outside its range. That of row 11 assumes our choice not to record the new partner first.

| Rows | The second history |
|---|---|
| 1, 4, 7, 8 | B is imaged where it would have stopped. It runs on, and commits a write with C, while every other node hears nothing. C falls silent, and B starts on the image. In a group of five, B commits with the two that are down. |
| 2, 3, 5, 6 | The same, if the third voter has not learnt since B's start how far C's log goes. |
| 9 | A and B are a pair that is cut in two, and each takes the other for dead. The learner lets A go on, is put back, and lets B go on. So at most one of the two, named beforehand, could outlast the other unattended. |
| 10 | The survivor is imaged where it would have stopped, commits a write with its partner, and starts on the image once that is lost. |
| 11 | The survivor is imaged, takes a node that is now silent as its partner, commits a write with it, and starts on the image. |
| 13 | The two commit one more write, of which no other node hears, before they are put back. |
| 14 | None is needed. This wait takes no operator, and ends before any node could serve. |

## Thirteen ordinary sequences

A model-run tester played these on release 0.5, with three zones and an export node. `internal/rigs/doublefaults` now has them, on virtual time. The times are from the last start to a write in each of 24 ranges.

| Sequence | Release 0.5 | Three nodes | Six and nine | By |
|---|---|---|---|---|
| A zone loses power and one machine stays dead; all lose power and return; a rolling restart in a zone's outage; a crash 20 s after a death | Served | 0 to 3 s | 0 to 4 s | |
| A crash 5 or 14 s after a death; a death beside a crash loop | An operator | 2 to 4 s | 0 to 3 s | [The marker](../succession.md) |
| An orderly restart 5 s after a death; a death 5 s into a reboot | An operator | 4 to 5 s | 0 to 3 s | [The farewell](../succession.md) |
| A death 25 s into a reboot | An operator, on three | An operator | 5 s | |
| A zone is out, another fails, and the first returns | An operator | An operator | 18 s | [Tie-breakers](../tie-breakers.md) |
| All lose power, and one machine stays dead, or one disk is empty | An operator | An operator | An operator | [Built, and left out](../pledges.md) |

The first table's "trust a disk that shows an orderly stop" is the farewell without its witnesses. The proofs above assumed that a node keeps nothing outside its disk, so rows 1 to 3 and 10 are now left only for a node that has lost power, or whose witnesses have gone.

## What is left

These waits have no proof, and no fix was built. Most need a new step in the protocol, and in its model.

- In row 1, the 15 s before a demotion are our choice, as is the second option above. Only the time that a demotion takes is forced.
- In rows 1 to 3, a confirmed voter that holds an entry which was committed after B's start, or after C was given up, has every write.
- In rows 5 and 6, a voter that is slow or full could say where its log ends without writing. Row 5 takes no operator.
- In row 9, the meta group's pair could name one member that may go on alone.
- In row 11, a silent node that could not have been the new partner need not be waited for.
- In row 12, the confirmed survivor and the newcomer have every write between them.
