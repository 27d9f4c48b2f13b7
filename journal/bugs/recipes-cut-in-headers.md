# A cut within the headers stopped the recipes

**Found by** a model-run tester.

**How it showed.** The curl and wget recipes ended with a short file, in 3 of 371 runs on a link that drops. A cut in the answer that creates the export made the shell recipe loop for ever, and crashed the Python one.

**Cause.** These tools take a connection that closes within the headers for a whole answer with an empty body.

**Fix.** The download loops end only when the file has the export's length, and an empty answer other than 204 is asked for again.

**Test.** `e2e.TestPartnersRecipesResume`, whose proxy now makes both cuts.

**Cost.** None.
