# Two of the partners' recipes stopped at an ordinary drop

**Found by** a model-run test of the clients.

**How it showed.** Under Python 3.9, the recipe ended with a traceback at the first silent drop. The aria2c recipe exited at any drop if the table was called `certificates`.

**Cause.** A socket's timeout is a `TimeoutError` only from Python 3.10. The aria2c loop looked for words about certificates in all of the tool's output, which has the URL and the file's path.

**Fix.** Python also catches `socket.timeout`. The aria2c recipe hides the table of results, which has the path, and looks for words with a space beside them, which no URL has.

**Test.** `e2e.TestThePythonRecipeRetriesATimeoutOfPython39`, and `TestPartnersRecipesOutlastADeadNodeBrokenHandshakesAndRefusals`, whose file now has those words in its name. `TestTheAria2cRecipeStopsAtANodeThatItDoesNotTrust` covers the other side.

**Cost.** None.
