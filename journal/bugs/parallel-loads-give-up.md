# Loads gave up while they were still committing

**Found by** a model-run test of loading.

**How it showed.** With 36 loads at once on two cores, 5 to 12 failed with "gave up after 30s", although most had never gone that long without a commit.

**Cause.** `--retry-for` was counted for each transaction, and one that kept being refused ended the whole load.

**Fix.** A batch that was only refused is sent again if any other batch of the load has committed meanwhile. Later batches with the same keys still wait for it.

**Test.** `load.TestALoadOutlastsTheRefusalOfOneBatchWhileOthersCommit`.

**Cost.** None.
