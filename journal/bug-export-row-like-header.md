# A CSV export with a row like its header did not load back

**Found by** a model-run test of loading.

**How it showed.** An export with the header `key,value` and the row `Key,Value` stopped `load`, which took the row for a repeated header.

**Cause.** That check ignores case, so as to catch [joined files](bug-joined-files-swapped-columns.md), and knew nothing of exports.

**Fix.** Such a row loads if the file starts with exactly the export's header and all of its keys ascend, as an export's do. Otherwise the load stops as before.

**What is left.** A row that has the very names of the columns, or any spelling of them in another order, still stops the load, and the message names `--verbatim`. Two small joined files can have ascending keys by chance, so both readings fit. A pipe stops too, since its later keys are not known yet. NDJSON, which the backup recipe uses, has no header.

**Test.** `load.TestAnExportWithARowLikeItsHeaderLoadsBack`.

**Cost.** None.
