# After a rollback, an export's URL served another instant

**Found by** a model-run test of the operator's tools.

**How it showed.** After an upgrade, a partner made an export with an `Idempotency-Key` of its own, and took half of it. The operator went back to the copies of the folders, and the partner's job ran again.
Its new export had the same id, URL and ETag, so `curl -C -` ended with 0, and with 502 rows of one instant and 498 of another. `pull` and the manual's recipes use random keys, and were not affected.

**Cause.** The id was a digest of the request, so that a repeat finds its export. That is safe only while the cluster remembers every id, and copies of its folders do not.

**Fix.** An id is now that digest, its *stem*, followed by ten random digits. A repeat finds the export by the stem, and everything else needs the whole id. The old URL then gets 404.
Exports from before the upgrade have only a stem, so their URLs and their repeats work as they did.

**What was weighed.** Binding only the signature and the ETag to the instant would have left the id and the file's name the same, and a partner's script compares those.
A digest that differs between releases would not have covered a cluster that goes back to copies made under release 0.3.

**Test.** `TestAnExportsURLNamesNoOtherInstantAfterARollback` and `meta.TestARepeatFindsItsExportByTheStemAndADownloadOnlyByTheWholeID`.

**Cost.** An id has 30 characters, where it had 20.
