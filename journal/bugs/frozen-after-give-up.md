# Voters that were only frozen when they were given up served old rows

**Found by** a model's reading of the code.

**How it showed.** Two voters of a range were frozen with their clocks, and an operator gave them up. Their table's deletion got 204. They woke where they reached only each other, and answered point reads of it for up to 4 s.
So they did with a deleted key, after `ranges recover`, and after clones of their disks had taken their places.

**Cause.** Since release 0.4, a point read heard only from a majority of its own range. The cluster can go on without such a majority.

**Fix.** From cluster version 5, a read also hears from a majority of the meta group's voters, without which the cluster cannot go on. It asks them in the same poll as its range's follower, and needs no leader among them.

- Each gives the last version of the catalog that took a right away, as a follower does.
- A deletion is complete, and a recovered range is made, only once a quorum of those voters has been briefed on it. A voter that was given up does not count there.
- The reader names the generation of the meta group that it knows. A voter agrees only if it is confirmed, has that generation, and has no later change of members in its log. So an old list of voters finds no majority.
- If too few agree, the read asks the meta leader, as it does after a split.

| Option | Against |
|---|---|
| Leave reads alone | Impossible. The two that wake have the same bits as before they froze, so they serve whatever they could serve by themselves then. |
| Take nobody's word | A range whose nodes are really gone could never be recovered or deleted. |
| Ask the meta leader, as release 0.3 did | It [doubled a read's CPU and made it seven times as slow](../confirming-reads.md), and every election stopped all reads. |
| Ask the voters only when the last briefing is old | Frozen clocks show no age. |
| Keep a list of voters in the catalog, and make each change of it pending | The old list's quorum can die before it hears, and then we need a word again. |

## What it costs

| Storage nodes | Questions for a read at its leader |
|---|---|
| Up to 3 | As many as before, each 24 bytes longer. A follower that passes a read on asked nobody, and now asks one node. |
| 5 | Two at once, where there was one. A prototype of that took 258 µs a read, against 210. |
| More | Up to four at once. Above 16 nodes, those to the meta group's voters are spaced, so that each gets 20,000 a second at most. A read then waits up to 3.2 ms with 64 nodes. |

Reads also stop at once when most of the meta group's voters are out of reach, and not 4 s later. `whole.TestReadsGoOnWhileTheMetaGroupHasNoLeader` and `whole.TestANodeThatIsCutOffAcceptsNoSecretPastItsTime` demanded reads from two nodes of five that heard no other,
which is this bug by the first row above. Both now leave the group without a leader while a third voter answers.

## What no rule can tell

Let a set of nodes serve reads while all others are silent, as some set must if the cluster is to outlast any loss. Freeze those with their clocks, start copies of their disks, and write to the copies.
To every running node that is a power cut, after which the cluster must go on. Now wake the originals, apart from the rest. They have the same bits and get the same messages as if they had never been frozen, so they serve.

That takes copies of a majority of the meta group and of the range, whose originals are kept with their memory. No word of an operator is enough any longer.
The proof had an independent, model-run check, and holds. That also showed that nothing bounds this to 4 s, as we had written: such a majority has its own meta leader, so it goes on, and commits, until it reaches another node.

## Tests

`route.TestNoFalseWordGivesAWrongRead` searches every order of a deletion, a read, restarts and changes of the meta group's members, with a range that always agrees. Each of seven flaws gives a wrong read there.
We also ran it once for a move with a restart, and for five voters that become three, with 4 and 5 million states. The four stories in `rigs/whole/falsewords_test.go` failed without the fix.
