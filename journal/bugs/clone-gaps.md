# Two ways in which a clone went unnoticed

**Found by** a model's reading of the code.

## A copy of a lone voter

**How it showed.** A lone voter's folder was copied, and started under the same `--advertise` while the original was down. It served, although its export node could not call it back. A restored backup likewise served beside a partner that was dead or had booted without its disk.

**Cause.** An honest restart must not wait in those cases, and release 0.4 had stopped telling copied files from it.

**Fix.** `data/origin` holds its own inode and time of birth. A lone voter for which those do not match waits until another storage node has answered, or every member has, and until one that answers has called it back. A vouch ends the wait.
Nothing else reads the file, so a wrong guess can stop no cluster of three. A copy at a new address takes a new lineage, as before.

**Cost.** One small file is synced at each start. A lone voter that was restored file by file needs a vouch while a member is down.

**What no rule can tell.** Take a bit-for-bit image of a lone voter that no member can reach or be reached by. In one history the machine was moved, and the members are down. In the other the original runs on, out of its reach.
It has the same bits and gets the same messages in both. So either it serves in both, or no lone voter restarts unattended while its members are down, and a cluster of one has no member to wait for at all.

## Confirmations that a process hands on

**How it could show.** A node was cut off, a clone took its place and took writes, and the original then restarted for a bad block before any peer had told it. It kept its confirmations, and its new run was numbered by the clock, so it outranked the clone's.

**Fix.** A run that inherits confirmations takes the next number after its log's Seq. That has grown only by one for each sync since the old run began, and a clone's number is at least its clock's microseconds.
So the peers refuse the new process just as they would have refused the old, and it starts again with nothing. Waiting for a majority's answers lost, since a clone can start just after them. A clone whose clock is behind the old run's start wins only by its random skip of up to a million.

**Tests.** Those of `e2e/restored_test.go`, and `membership.TestARunThatContinuesAnotherOutranksNoClone`, which checks only the numbers.

## An image that its export node answers

**How it showed.** An image of a lone voter ran under its original's `--advertise`. Its export node answered it and could not call it back, and it took writes.

**Cause.** Only a copy of files waited for an export node's call, since only that can be told from a restart.

**Fix.** Any lone voter that a member answers must be called back. After five answers without a call it saves that finding, and refuses even if that member goes silent, or first answered after the start. A call or a vouch ends that.

**Cost.** A lone voter that its export nodes cannot dial, as behind a one-way firewall, needs a vouch at each start. One that nobody has called asks its members every second.

**Two mistakes.** The finding was at first only in memory, so a restart undid it. And a member that the process had itself admitted counted too, so a model-run tester stopped a running node by adding an export node that could not dial it.
That has the test `whole.TestAnExportNodeThatJoinsAndCannotCallBackStopsNoLoneVoter`.

**Test.** `e2e.TestAnImageOfALoneNodeNeedsItsExportNodeToCallItBack`, which served at once before the fix.

## What is left

Another model checked the proof above. With no members, physics forces it. With silent members it also assumes that a cluster restarts beside a dead node that holds no vote, as [the promises](../../docs/promises.md) require.
