# A restore failed while exports were at their limit

**Found by** a model-run test of the fixes to loading.

**How it showed.** Partners of other tables filled `--max-exports`. The restore recipe deleted the table, and `load` then gave up and left it empty.

**Cause.** To see that [no later rows would stay](restore-keeps-later-rows.md), `load` exported the new, empty table. A writer's count was an ordinary export too.

**Fix.** `load` counts the rows first, and exports the table only if it has some. A count's export sends nothing and ends at once, so the meta leader grants it regardless of `--max-exports` and of admission.

**What was weighed.** Passing `--merge` in the recipe would not have helped the scripts that were copied from release 0.2's manual.

**Test.** `e2e.TestARestoreNeedsNoPlaceAmongTheExports`.

**Cost.** While a count lasts, the cluster may list more exports than its limit. A restore into a table that has rows pins one more instant, and still needs a place.
