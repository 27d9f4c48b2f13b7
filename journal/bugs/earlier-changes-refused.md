# Changes in a folder were not known as changes

**Found by** a model-run tester, in [the fix that keeps changes from replacing a copy](copy-taken-for-changes.md).

**How it showed.** Parquet changes that were pulled table by table into one folder were refused from the second night on. So was a folder of changes that 0.4 had written with `--no-sha256`.

**Cause.** Parts were known only by the manifest, which lists just the last pull's tables. A listed file was known only by its SHA-256.

**Fix.** `.TABLE.changed-parts` names a table's parts if they are changes. We first put it in the table's folder, where a model-run tester found that polars and DuckDB took it for a part. A file that is listed with no hash is known by the length and checksum of its text. Merging manifests lost, since a manifest is of one instant.

**Test.** `e2e.TestChangesInAFolderReplaceEarlierChangesAndNoCopy`.

**Cost.** There is one more hidden file for each table. Parts of changes that an earlier release wrote, and that the manifest does not list, must be removed once.
