# An empty list of tables opened them all

**Found by** a model-run tester.

**How it showed.** `POST /v1/keys` with `"tables": []` made a writer of every table. The command and `PATCH` refused that.

**Cause.** The node did not tell an empty list from none, and the Go client left an empty one out.

**Fix.** The node refuses an empty list for a reader or writer, and the client sends it as it is. A program that meant every table must leave the field out.

**Tests.** `client.TestAnEmptyListOfTablesIsNotSentAsNone`, and a row among the bad requests in `internal/server/api/server_test.go`.
