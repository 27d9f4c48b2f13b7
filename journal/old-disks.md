# Noticing a disk that has gone back

## Problem

Raft assumes that a replica never forgets a vote or an acknowledged entry. A restored backup, a copied folder or a
damaged log breaks that without a sign, and two such replicas of three can elect a leader that lacks acknowledged writes.

## Options

| Option | Against |
|---|---|
| A boot counter, remembered by the meta group | Misses a copy taken while the node ran: it has the same count. The meta group may itself need that node. |
| Wait for every peer before starting | Safe, but one dead node would then keep all others from restarting. |
| Rebuild after every unclean stop | A power cut would rebuild the whole cluster from nothing. |
| **Peers remember how far they saw the log come** | Useless if every witness is down. |

## Decision

The log counts its synced appends. Every Raft frame and heartbeat carries that count, peers store the highest that
they have seen, and the meta leader passes it on to the rest. A starting node asks before it does anything else.
If anyone saw more than it has, it sets its data aside and joins as a new node. The first option became unnecessary.

Rebuilding the whole store for one bad block is blunt. But it gives one recovery path for an empty disk, an old one
and a corrupt one, so that path is exercised constantly. The old data stays on disk until the cluster has rebuilt it.

## The gap, and what narrows it

Suppose C stops, B is copied, A and B take writes, and then B comes back from the copy while A stays down. To C this looks like
a power cut from which A did not return, and that must not need an operator. No protocol can tell the two apart.

The filesystem often can. Each store records the change time of a file that it never writes again, which no
copying tool can preserve. A store that finds it changed waits for all of its peers, or for one that is serving.
A snapshot of the whole disk still passes, and the [operator's page](../docs/operations.md) says so.

Later, [the change time gave way to the identity's own inode](bugs/chmod-blocks-restart.md), [export nodes became witnesses, and a returning witness came to stop the cluster](bugs/old-disk.md),
and setting data aside came to need [the cluster's consent](giving-up-a-copy.md).

## Slow disks

A leader applies nothing before its own log has it. We handed leadership over only when one sync took 1.5 s, and a disk capped at
30 operations a second never quite did: writes waited for 14.7 s. Three slow syncs in a row now count too, and the wait was 1.6 to 3.4 s.
