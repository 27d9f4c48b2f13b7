# A node that had joined a splinter stopped the real cluster

**Found by** a model-run test of [telling a splinter's newcomers](bug-splinter-accuses-sound-node.md), which made it worse.

**How it showed.** The first node ran on its old copy by mistake, and one new node joined it. It got its real disk back, and the cluster was whole. When the new node was started again, all three sound nodes saved a doubt, and answered 503.

**Wrong guess.** We took a mark in a gap for evidence that only the later state can have. But the real folder lacks the splinter's run too.

**Fix.** A node that does not serve accuses no peer that has heard of later members than it has, and tells none of that peer's members. Sound nodes accuse a larger splinter once they serve.

**Test.** `TestANodeThatJoinedASplinterSparesTheFoundersRealFolder`.

**Cost.** A splinter that has grown is told a moment later. If its newcomers can serve by themselves, nothing shows which cluster is the real one, and either or both may be put in doubt, with their data in place.
