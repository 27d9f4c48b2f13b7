# A filter can hide a failed pull from the program that commits

**Found by** a model-run tester. It is open, release 0.4 has it too, and no fix was tried.

**How it shows.** In `pull --exec 'grep -v ,test$ | psql ...'` the export ends midway. `pull` exits with 3, but `psql` has committed 29,776 of 60,000 rows. It is the same after `-o - |`, and with `iconv`. `sed`, `awk`, `cut`, `tr` and `zstd` pass the marker on.

**Cause.** Every line of the CSV marker has a byte that is not UTF-8, and those filters drop such lines or stop at them. `sort` passes nothing on after a read error.

**What might fix it.** No marker can pass every filter. Lines of plain text with the wrong number of fields would pass `grep -v`. With `--exec`, the pull or its guard could kill the command's process group before the stream ends, which would work for any filter.

**Test.** `pull.TestTheMarkerPassesAFilterThatDropsLinesWhichAreNotText`, which is expected to fail.
