# An interrupted init left a cluster whose key nobody had

**Found by** a model-run test of the operator's tools.

**How it showed.** Ctrl-C during `init`, or during the first `dev`, came after the cluster was created. Running it again was refused, and every folder had to be emptied.

**Cause.** The key was random, and existed only in the answer.

**Fix.** The first key follows from the cluster's secret and a random seed in the catalog. An `init` that proves the secret gets the same key again, for as long as the cluster has had no table and has no other key. `dev` proves it.
The command also waits up to 5 s after an interrupt, so that the key is usually printed anyway.

The report suggested replacing the unused key. A setup script that runs `init` twice, and ignores the second answer, would then hold a dead key. A caller that is excused from the secret is not shown the key again, since it could then take the key without the operator noticing.

**Test.** `api.TestInitGivesItsKeyAgainUntilTheClusterIsUsed`.

**Cost.** A repeated `init` with the secret can succeed, where it always failed. Whoever has the cluster's secret and a node's disk can work out the first key, but the secret gave them everything already.
