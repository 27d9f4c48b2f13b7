# A table named `manifest.json.part` failed to pull with a confusing error

**Found by** a model-run tester.

**How it showed, and the cause.** In a folder of Parquet parts, the table's folder took the name under which the manifest is written before it is published. Only the manifest's own name was refused.

**Fix.** The names of its work files get the same refusal, which says how to pull such a table.

**Test.** `pull.TestNoTablesFolderTakesTheNameOfTheManifestOrItsWorkFiles`.

**Cost.** None.
