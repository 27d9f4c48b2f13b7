# A retry applied twice while a replaced table's range was mending

**Found by** a model-run tester.

A node took an old range that had one voter left of a pair to be lost, and did not ask it for the retry's outcome. [retry-across-replace](retry-across-replace.md) has the cause, the fix and the test.
