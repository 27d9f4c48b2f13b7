# A node of two stopped waiting for its partner too soon, or never

**Found by** a model-run test of the operator's tools.

**How it showed.** One node was restored from an old copy while its partner booted without its disk. The copy served, and the partner's data was deleted when that disk came back.
In another run a dead partner had been replaced under a new name, the new one lost its disk, and the only voter never started.

**Cause.** `replacedPartners` excuses the other node of two if an empty store answers at its address. It did so for a copy too, and it counted a dead member that held nothing as a third node.

**Fix.** A copy waits for its partner's disk, or for `copy-is-current`. The pair is counted without the members that hold nothing.

**Test.** `TestACopyWaitsForThePartnerThatBootedWithoutItsDisk` and `TestTheVoterOfTwoStartsBesideAnEmptyPartnerAndADeadOne`.

**Cost.** A copied folder beside a partner whose disk is really gone needs the operator's word. The same test found [two-nodes-new-name](two-nodes-new-name.md).
