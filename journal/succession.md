# A process succeeds the last one, if its peers uphold that one's last word

## The problem

[A restarted replica is unconfirmed](confirmed-replicas.md), since its disk may be an old image. A model-run tester tried thirteen ordinary sequences of two faults on release 0.5, three times each on 3, 6 and 9 nodes.
Nine needed an operator where plain Raft would serve, in 75 of 117 runs. Five of the nine were a crash, a crash loop or an orderly restart within 15 s of another machine's death, before that one is demoted.

In those five, something that no image of a disk can bring back has outlasted the process: the machine's memory, or the peers' processes.

## The rule

**A process keeps the last one's confirmations if the log has all that the last one's word says, and if enough of the processes that ran beside that one are still running, and know of nothing later.**
The two are then like one process that was paused, which the quorum rule already allows.

| The word | Where it is | It is written | It needs |
|---|---|---|---|
| A *marker* | In a locked file on a tmpfs, which names the boot and its own inode | The Seq after each sync, before any peer hears of it; the rest four times a second | Half of the storage nodes' processes that it names |
| A *farewell* | On the disk | At an orderly stop, once the host can neither write nor confirm a read. The marker is erased first. | Over half of the processes that answered at the stop, or half with the first. Each grants it once, and only in memory. |

A process that succeeds none begins a *line*, with a run whose number is a multiple of 1,024. A successor takes the next number, and skips no Seq. So no other line can come between the two, and whoever refuses one refuses both.
That is what covers a clone, or a start that was forgotten: the quorum that confirmed it no longer hears the old line.

No message is needed at the stop. The word names its witnesses by their processes' random ids, so a peer that has restarted has no say, and has nothing to remember.
Export nodes are witnesses of a farewell, which is no vote. If the meta group is a pair, the only witness is the partner, since an operator's `give-up` would let the successor go on alone.

| It is not fooled by | Because |
|---|---|
| A folder that is restored on the same boot | Its log ends before the marker's Seq. |
| A folder that is copied, while the original runs or is frozen | The original has the marker's lock. |
| A new container, or a checkpoint of one | Its tmpfs is empty, or the file has another inode. |
| An image with a farewell that was used | Some witness has granted it. |
| A machine that is restored with its memory | A witness has seen a later run or Seq, or has restarted. |

The last has the limit that [such a machine always had](confirmed-replicas.md#what-no-rule-can-reach): half of its witnesses have run on, and have heard nothing of it since the snapshot, and the others are silent.
To them that is exactly a crash beside a dead node.

**A word also [lapses](bugs/marker-outlasts-run.md),** after 10 s for a marker and 30 s for a farewell, since a run that an operator has vouched for needs no quorum that would shut the old line out.

## The models

`identity`'s model calls the product's rule. A node starts, writes, crashes, stops and reboots, its disk is imaged and put back, and any of its peers answer or restart. In 331,696 states of two peers and three starts, every successor has every write of its line.
It finds a fault if a peer grants twice, if either half may grant, if a restarted peer grants, if the marker stays beside a farewell, lags the log or is on the disk, or if a line may begin at any number.

`quorum`'s model has the other half. A node stops, begins a new line, and is then put back and succeeds the process that stopped, with its confirmation and without all that the new line did.

| Search | States |
|---|--:|
| Three voters, three terms | 725,172 |
| Five voters | 1,760,801 |
| A demotion | 5,534,221 |
| A swap, which was run once | 11,082,087 |
| The survivor of a pair | 2,187,743 |

None breaks an invariant, and one does if the successor outranks the new line. The first, second and fourth were counted before the step that follows was added.

**The model found a flaw in the argument.** In a pair, the only replica that knows of the new line may be the one that is expelled, and the successor then goes on alone.
The product was safe for a reason that we had not seen: an unconfirmed replica counts in no pair before its first catalog, so the meta group knows the new line, and gives the successor no expulsion.
The model has that now. It takes the meta group to remember the line, which in the product its voters save within a second. The meta group's own pair has no such guard, hence its one witness.

## Options that lost

| Option | Against |
|---|---|
| The boot's id alone | It misses a restored folder. |
| A marker with no witnesses | All processes could then be killed and restarted beside a dead node. But a snapshot with memory would pass beside a third node that was merely down, and that third's own marker would make it count. |
| Any one peer honours a farewell, as was first proposed | A grants it and the two commit. The disk is put back, and C grants it too. |
| The successor's number follows its Seq, as after a bad block | A clone whose clock is behind can have a number in between. |
| The marker stays beside the farewell | A restart on the same boot would need only half of the witnesses, and leave the farewell unspent. So an orderly restart on three nodes has a farewell's terms. |

## What it costs

A sync is followed by one write to a tmpfs, of 0.45 µs, where the sync takes 100 µs or more. No message is added to a write. An orderly stop asks each peer once more, and syncs one small file.
macOS has no marker, and a container has one only if its `/dev/shm` outlasts it.

## What is left on three nodes

**Without a fourth node of either role, a farewell outlasts the death of only one of the two peers, if that comes after the stop.** B stops, and is imaged. If B may go on with A alone, it commits a write with A while C hears nothing.
A then dies, and B is put back. C and B hold what they would if A had died before B started, so B may not also go on with C alone. This assumes only the fault model, and that B keeps nothing across a reboot but its disk.
