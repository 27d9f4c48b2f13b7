# A failed `--exec` was recorded as a verified delivery

**Found by** a model-run tester.

**How it showed.** The command exited with 2 and `pull` with 1, but `deliveries` said that the partner had its copy.

**Cause.** The export was finished as soon as its bytes were in the command's socket.

**Fix.** It is ended once the command has, and as verified only if the whole pull succeeded. Meanwhile `pull` keeps it from going idle, and confirms all of its bytes.

**Test.** `e2e.TestOnlyACommandThatSucceedsMakesADeliveryVerified`.

**Cost.** The export counts against its key's limit until the command ends.
