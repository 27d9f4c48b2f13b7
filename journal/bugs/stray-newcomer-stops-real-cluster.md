# A node that had joined a splinter stopped the real cluster

**Found by** a model-run test of [telling a splinter's newcomers](splinter-accuses-sound-node.md), which made it worse.

**How it showed.** The first node ran on its old copy by mistake, and one new node joined it. It got its real disk back, and the cluster was whole. When the new node was started again, all three sound nodes saved a doubt, and answered 503.

**Wrong guess.** We took a mark in a gap for evidence that only the later state can have. But the real folder lacks the splinter's run too.

**Fix.** A node that does not serve tells none of the accused's members. It could still put the real first node in doubt, until [the order of joins](strays-with-a-quorum.md) came to decide.

**What was undone.** At first such a node also spared any peer that had heard of later members than it had. A test of that found that a splinter which had grown larger was then never told by a sound node without a majority, and went on serving old rows in 4 of 4 runs. A wrong answer is worse than a refusal, so that clause is gone.

**Test.** `TestNodesThatJoinedAForkSpareTheRealCluster` with one node, and `TestAForkThatHasGrownLargerIsToldByOneSoundNode`.
A second reader found that the undoing had weakened the first: it no longer required the stray to refuse, or the sound nodes to serve. It requires both again.

**Cost.** None.
