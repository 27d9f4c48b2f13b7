# The manual's wait in a rolling restart ended when `status` failed

**Found by** a second model-run test of the operator's tools.

**How it showed.** With a wrong key, or with only the stopped node in `TIDEMARK_URL`, the loop ended at once. The operator stopped a second node, and the cluster served nothing.

**Cause.** The pipe hid the failure of `tidemark status`, and jq 1.6 with `-e` exits with 0 when it has no input. No test ran the recipe.

**Fix.** The recipe uses `jq -en 'input | ...'`, which fails without input.

**A second way.** A later test made `systemctl restart` fail. The recipe joined it to `sleep 5` with `&&`, so the loop asked at once, while the stopped node still counted as up: 4 of 11 runs passed the wait. The sleep is now a line of its own.
Joining the loop with `&&` too was weighed, but `set -e` does not stop at such a list, so a script would have gone on to the next node.

**Test.** `TestTheWaitInARollingRestartEndsOnlyOnAWholeCluster` runs the manual's own lines.

**Cost.** None.
