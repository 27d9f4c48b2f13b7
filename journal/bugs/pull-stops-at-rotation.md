# A rotation of its key stopped a running pull

**Found by** a model's reading of the code.

**How it showed.** A pull failed with 401 once its key's overlap had ended, though its export was active and curl could go on.

**Cause.** It listed pieces and confirmed progress with its key.

**Fix.** The export's own URL now allows both, as it already allowed listing parts and ending the export, and the client turns to it once its key is refused. Letting the old secret work for running exports would have weakened every rotation.

An export that is still preparing has no URL. A pull then has nothing valid to show, so it stops, and a run with the new secret continues it.

**Test.** `e2e.TestDownloadsOutlastTheRotationOfTheirKey`.

**Cost.** Two more routes.

**Later.** A URL now [ends with its secret](rotation-keeps-urls.md), so a pull stops with that, and goes on when it is run with the next.
