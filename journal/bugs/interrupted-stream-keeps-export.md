# An interrupted stream left its export active

**Found by** a model-run test of the partners' tools.

**How it showed.** Ctrl-C came while `pull -o -` was creating its export. The export stayed active until it was idle, and a partner with a limit of one export got 429 meanwhile.

**Cause.** The interrupt cancelled the request, so the stream never learnt the export's id. It keeps no state from which a later run could learn it.

**Fix.** The request outlasts an interrupt by up to 5 s, as a restore's does. The stream then writes its marker and deletes the export. If the cluster takes longer to answer, the export ends when idle, as it does after a kill.

**Test.** A case of `pull.TestAFailedStreamEndsWithTheMarker`.

**Cost.** Ctrl-C takes up to 5 s longer while the cluster is silent or refuses the export.
