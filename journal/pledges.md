# A power cut from which one machine does not return

## The problem

All power fails, and A stays dead. B and C have restarted, so [either may be an old image](confirmed-replicas.md), and A may have committed a write with the other alone. Their ranges wait for a vouch.
If each of 64 machines fails to return once in 200 times, that is 27% of power cuts. No [marker or farewell](succession.md) outlasts one.

A write that only A and B have is the whole difficulty. So any cure must leave a trace on a third disk before the write counts.

## The rule that was built

**On five storage nodes or more, an entry commits, or a leader is elected, once all three voters agree, or once two do and the meta group has noted how far their logs had come.**
The meta group can start without one of its five voters. A node whose log reaches its last note has then forgotten nothing on which a bare majority rested, and is *covered*: its answers may be noted, and count.

- A node *pledges* this once all of its replicas are confirmed. Its answers say so, and count as an unconfirmed replica's until they are noted. So the quorum rule itself is unchanged.
- A run's first note ends those of earlier runs, or a late one could count an answer that the new run has forgotten.
- A covered replica counts in no pair, since it may lack what both acknowledged, and so is no survivor.
- A leader asks for a note at once if the last commit did without some voter, and otherwise after four of its usual rounds, which is 5 to 100 ms. A node has one request under way for all of its ranges.

| Search of `quorum`'s model | States |
|---|--:|
| Three voters, three terms | 2,233,776 |
| All three have pledged | 479,020 |
| A promotion, and a survivor | 1,230,179 |
| A demotion | 9,202,730 |
| A swap | 23,822,586 |

None breaks an invariant. One does if any log is covered, if an ended run gets notes, or if a covered replica counts in a pair.
In virtual time, six nodes and nine then served 5 to 7 s after such a power cut, whether the machine stayed dead or came back with an empty disk.

## What it costs a write

These are medians in ms of the ledger's transactions, on four cores of a busy machine. The builds took turns, and each figure is the middle one of a run's three stretches.

| Load | Without | With |
|---|---|---|
| 6 nodes, 1,000 rows a second, cores two fifths busy | 2.8, 3.2, 2.8 | 2.8, 3.2, 3.0 |
| 9 nodes, 9,000 rows a second, cores full, a note after a fixed 5 ms | 59, 55, 49 | 79, 72, 70 |
| The same, a note after four usual rounds, and a short cut for counting three answers | 57, 59 | 64, 54 |

**A wrong guess** was that a quick note is always better than a slow third voter. On full cores every round takes over 5 ms, so the notes only added work. The last row's two changes were not timed apart, and its two runs cannot show a cost under a tenth.
While a voter is down and not yet demoted, each round has a round of the meta group after it.

**A flaw that the model lacks the steps for.** Two disks that were seen to have gone back were covered once an operator had accepted the loss, and outvoted the third, which had every write. A disk that is known to have gone back is now never covered.

## Why it is not in the product

**No rule can both serve after this power cut, and wait when all but one machine are put back to images of one moment while the last is dead.** In one history the power fails at that moment.
In the other the cluster takes more writes first. Every node that runs holds the same bits in both, and gets the same messages. This assumes nothing else.
`whole.TestAPowerCutAndARollbackLeaveTheSameBitsBesideADeadMachine` plays the second history on five nodes and on three, and compares every returning machine's files and memory with those of the first.

The second history is beyond the fault model, and a rollback of every machine already looks like a power cut. But today it waits, and two fault tests require that:
`whole.TestALateStorageNodeShowsThatTheOtherFourWentBack` and `whole.TestADamagedStorageNodeShowsThatTheOtherFourWentBack`. With the rule, the four serve old rows until the fifth returns and stops them.
So the wait is a choice of ours, between an operator after some power cuts and old rows after some mistaken restores. We kept the wait. The rule is in the commit "Let a cluster start after a power cut without one of its machines", which the next one reverts. Those two tests fail on it. The whole-node tests had one run before its last fix, and the tests of real processes none.

| Option that was not built | Against |
|---|---|
| A transaction's verdict carries the notes, and Raft commits as before | It adds no wait to a transaction of several ranges. But an entry could then be committed, read and observed, and still be lost. |
| A note that is written beside the entry, and not after it | A note of an entry that neither B nor C has would be common after an honest power cut, and looks like an old disk. |
| Another node of the same zone keeps the notes | A zone's disks may be restored together, which is only one disk of each range. |
| Every write waits for all three, until the third is demoted | One crash would stop writes for 15 s. |
| A vouch by itself after 60 s | One old disk beside one death would lose writes. |

**On three nodes the wait is forced** within the fault model: a commit with C down can leave no trace but on A and B.
