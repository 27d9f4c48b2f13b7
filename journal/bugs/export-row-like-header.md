# A CSV export with a row like its header did not load back

**Found by** a model-run test of loading.

**How it showed.** An export with the header `key,value` and the row `Key,Value` stopped `load`, which took the row for a repeated header.

**Cause.** That check ignores case, so as to catch [joined files](joined-files-swapped-columns.md), and knew nothing of exports.

**Fix.** When a line looks like no data, `load` asks whether the file is an export. It is if `pull`'s head gives the length of its text, or if the cluster lists an export with its length and checksum. Every line is then a row, also with `--create`.

**A wrong guess.** The first fix took any file for an export if it had the export's header and its keys ascended. Two small joined files can have both by chance, and their second header became a row.

**What is left.** A plain CSV export in a pipe, or one that the cluster does not list for the key, has the very bytes of two joined files. Both readings fit, so the load stops and names `--verbatim`. NDJSON, which the backup recipe uses, has no header.

**Test.** `load.TestAnExportWithARowLikeItsHeaderLoadsBack`.

**Cost.** Such a file is read twice more.
