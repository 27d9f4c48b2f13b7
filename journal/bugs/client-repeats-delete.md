# The Go client's own repeat deleted a second table

**Found by** a model-run review of the code.

**How it showed.** The link dropped after a DELETE was carried out. An application made the table again, the link came back, and `tables delete` removed the new table and exited with 0. The cluster had no fault.

**Cause.** The client took deleting to be harmless to repeat, which it is only while nobody uses the name again.

**Fix.** Each admin's call has [one id for all its attempts, and a date for each](../at-most-once.md). A client that has not heard the cluster's time for 10 s first asks `/healthz`.

**What failed.** To save that request, the first version dated such a call at the cluster's birth, and learned the time from the refusal. It was safe, but every `tables delete` then began with a 409, which counted as an error on the node. The script that showed the bug also took that refusal for the deletion.

Adding the header made `net/http` resend DELETEs by itself, since it takes any request that has an `Idempotency-Key` and no body to be safe to replay. The client would have seen only the second copy's refusal, and reported that nothing changed. `client.TestCallsThatCannotBeRepeated` caught it. Such a request has an empty body that cannot be rewound.

**Test.** `client.TestEveryDuplicateOfAChangeHasOneIDAndTheClustersTime`, `api.TestOnlyDuplicatesOfOneAdminRequestShareAnID` and `TestARepeatedOrHeldDeleteSparesTheNextTable`.

**What is left.** Release 0.2's client sends no id, so it keeps this bug until it is upgraded.

**Cost.** One more round trip for an admin's command.
