# Changes replaced a copy that looked like changes

**Found by** a model's reading of the code, and for an empty copy by a model-run tester.

**How it showed.** `--since` or `--changes` wrote over a copy whose table began with a column `_op`, or over an NDJSON copy with no rows.

**Cause.** `pull` told changes from a copy by the file's first bytes.

**Fix.** `pull` writes `.FILE.changes` beside changes, with their length and CRC, and replaces only bytes that this or a folder's manifest describes as changes. It looks again just before the rename, since a download can take hours.

A mark within the file would not do for plain text. An extended attribute would follow a rename, but many shared mounts have none, and every second night would be refused there.

**Test.** `pull.TestChangesDoNotReplaceACopyThatLooksLikeChanges` and `TestChangesDoNotReplaceACopyThatCameDuringTheDownload`.

**Cost.** A file of changes from an earlier release has no record, so it must be removed once. An empty file, as `mktemp` makes, is refused too.
