# Two containers that ran the curl recipe shared one export

**Found by** a model-run test that followed up earlier leads.

**How it showed.** Two containers of one partner ran the recipe in the same second. The quicker deleted the export under the other, which got 410.

**Cause.** The idempotency key was the time and the shell's process id, which is 1 in every container.

**Fix.** The key is a random UUID.

**Test.** `e2e.TestPartnersRecipesOutlastADeadNodeBrokenHandshakesAndRefusals` checks the keys that each recipe sends.

**Cost.** None.
