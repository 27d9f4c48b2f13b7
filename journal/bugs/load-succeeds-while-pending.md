# A load could report success while its swap was pending

**Found by** a model's reading of the code.

**How it showed.** In a test whose cluster loses the answer to the finish, `load` succeeded although nodes out of reach could still serve the old rows.

**Cause.** Without an answer, the load tries to abandon its hidden table. `already_exists` then shows that the swap was made, but not that it is complete, and it was taken for both.

**Fix.** The load repeats the finish, which is harmless, and reports that answer. If there is none, it fails, and says that the table was replaced and what is not known.

**Cost.** One more call, after a lost answer.

**Test.** `load.TestALoadThatMissesItsAnswerStillLearnsThatItIsPending`.
