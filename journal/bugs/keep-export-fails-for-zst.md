# `KeepExport` failed for compressed text

**Found by** a model-run tester.

**How it showed.** `Client.KeepExport` returned an error for an export in `csv.zst`.

**Cause.** It lists pieces or parts, and chose parts only for the name `parquet`. Compressed text has parts too.

**Fix.** It asks whether the format has an encoder, as nodes do. That costs nothing.

**Test.** `client.TestKeepExportAsksForWhatItsFormatHas`.
