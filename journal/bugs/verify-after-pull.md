# `verify` refused a right copy just after `pull`

**Found by** a model-run test of the clients, once in about 440 tries. The cause is from reading, and a test with a stale view reproduces it.

**How it showed.** `verify --export` ran straight after `pull`, and said that the copy could not be verified.

**Cause.** A node described an export from its own copy of the catalog, which may be a moment old. So `verify` was told that the export was active and had no SHA-256, and then found its digests gone. A second `pull` could likewise have taken an ended export for an active one.

**Fix.** A node brings its catalog up to date before it describes an active export. If the meta group does not answer in time, it describes what it has.

**Test.** `api.TestAnExportThatWasEndedThroughAnotherNodeIsDescribedAsEnded`.

**Cost.** One more round trip to the meta leader for `GET /v1/exports/ID`.
