# A link let a pull falsify another folder's manifest

**Found by** a model-run tester.

**How it showed.** With `latest/a.csv` linked to `../monday/a.csv`, a pull into `latest/` replaced Monday's file, and `monday/manifest.json` went on describing the old bytes.

**Cause.** Folder pulls had begun to follow links, but only pulls of one file removed the manifests on the way.

**Fix.** A folder pull removes all of those but its own, also for a linked folder of Parquet parts. Refusing such links would have stopped jobs that keep a table on another disk.

**Test.** `e2e.TestAFolderPullRemovesTheManifestsThatItsLinksMakeFalse`.

**Cost.** The manifest is read once more for each table.
