# An interrupted restore kept its next try from starting

**Found by** a model-run test of [the check before a restore](restore-keeps-later-rows.md), which caused it.

**How it showed.** Ctrl-C just after `load` began left an active export, and the recipe's next run stopped at `tables delete` for as long as that lasted.

**Cause.** The interrupt cancelled the request for the export, so `load` never learned its id. It also cancelled the request that ends it.

**Fix.** Both requests outlast an interrupt by up to 5 s. The export's idle limit is 20 s, which covers `kill -9`, and that of a writer's count is 5 s.

**Test.** `load.TestAnInterruptedRestoreLeavesNoExport`.

**Cost.** Ctrl-C can take that much longer while the cluster does not answer.
