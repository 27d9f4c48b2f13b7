# An interrupted stream left its export active

**Found by** a model-run test of the partners' tools.

**How it showed.** Ctrl-C came while `pull -o -` was creating its export. The export stayed active until it was idle, and a partner with a limit of one export got 429 meanwhile.

**Cause.** The interrupt cancelled the request, so the stream never learnt the export's id. It keeps no state from which a later run could learn it.

**Fix.** The request outlasts an interrupt by up to 5 s, as a restore's does. The stream then writes its marker and deletes the export. If the cluster takes longer to answer, the export ends when idle, as it does after a kill.

**Test.** A case of `pull.TestAFailedStreamEndsWithTheMarker`.

**Cost.** Ctrl-C takes up to 5 s longer while the cluster is silent or refuses the export.

## The same while renewing

A download whose export has ended asks for another, and that request was cancelled with the download. So the Go client's downloads, streams and single Parquet files could each leave an export whose id nobody had heard.
All of them renew through `RenewalOf`, whose request now outlasts the cancellation by up to 5 s in the same way. It then deletes the export. Other files and folders save the request's key first, so their next run finds the export.
`client.TestARenewalThatIsCancelledLeavesNoExport` fails without the fix. If the cluster takes over 5 s to answer, the export still ends only when idle.
