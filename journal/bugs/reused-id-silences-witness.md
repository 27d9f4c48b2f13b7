# A witness whose id had been given out again stopped nothing

**Found by** a model-run tester, who tried to break [an earlier fix](../late-witnesses.md).

**How it showed.** An export node joined after the images, and was down through the rollback. Another joined and got its id. When the first returned, the cluster served on without its rows.

**Cause.** A node refuted only the waivers of a peer whose whole roster agreed with its own.

**Fix.** The two need agree only on the tokens of the nodes that a waiver is about. Nodes that joined another history still cannot accuse by an id that they merely share.

**Cost.** None.

**Test.** `whole.TestAWitnessCountsThoughItsIDHasBeenGivenOutAgain`.
