# A pair that lost a member in a joint change could elect nobody

**Found by** a model's reading of the code.

**How it showed.** A and B are giving C a vote. B leads, sends an entry to C alone, and is lost. The meta group expels B, and the range still waits for it.

**The cause.** Only A can speak for the old pair, and it needs C's vote for the new members. C refuses, since its log is longer.

**The fix.** Once a second, such a survivor asks the other voters for the entries that follow its own, and takes them if Raft would prefer that log. It is then elected as usual.

| Option | Against |
|---|---|
| C votes for the survivor in spite of its longer log | B may have ended the change, and then committed C's last entries without A. The model finds a lost commit. |
| C counts A's vote for the pair | [The model had ruled that out](../confirmed-replicas.md#the-model), since A may have forgotten its vote. |
| C sends its entries as if it led | A's acknowledgement could reach a C that has come to lead, with another log. So A appends in its own name. |

**The model** in `storage/quorum` has the copy as a new step. The five searches with a survivor visit between 1.4 and 4.8 million states, and break no invariant. One that copies an outdated log loses a commit.

**What it costs.** One kind of message, which only such a survivor sends.

**What is left.** If the change was to replace A itself, B is one of both pairs, and nobody speaks for the new one. That range needs `ranges recover`.

**The test** is `replica.TestTheSurvivorOfAPairEndsAPromotionThoughTheNewcomersLogIsLonger`.
