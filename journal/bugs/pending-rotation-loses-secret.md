# A pending rotation lost its secret

**Found by** a model-run tester.

**How it showed.** While a range lacked its majority, `keys rotate` ended the old secret, exited with 1, and printed no new one.

**Cause.** The node's 202 had the secret, but the client read only what was pending from it.

**Fix.** The client returns what a pending change answered, together with the error, and the command prints the secret before it fails.

**Tests.** `client.TestARotationThatIsPendingStillGivesItsSecret`.
