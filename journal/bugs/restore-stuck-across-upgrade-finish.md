# An interrupted restore could not resume after `upgrade finish`

**Found by** a model-run tester, on real nodes. It came with the sums of versions in [mending-stalls](mending-stalls.md), so no release has it.

**How it showed.** A power cut stopped a restore while a part had been entered and had not begun. After `upgrade finish`, every further run failed with "the load has another part with some of these keys".

**The cause.** A part's id is a hash of its rows and its state. From version 5 that state has sums of versions, so the same rows got another id.

**The fix.** The hash leaves the sums out, since replicas need not agree on them. It costs one copy of a part's list of segments.

**Test.** `ingest.TestAPartHasTheSameIDAtEveryClusterVersion`.
