# zstd dropped the marker of a failed pull

**Found by** a model-run tester.

**How it showed.** With `--zstd --exec 'zstd -dc | psql ...'`, a killed pull let `psql` commit an empty table.

**Cause.** The read error came right after the marker, and `zstd` exits at such an error without writing what it holds.

**Fix.** With `--exec`, 4 MiB of spaces come between the marker and the error, in text and zstd streams, which pushes the marker through a filter's buffers. The frame now also begins before the command starts. A filter that holds all of its input, such as `sort`, still passes nothing on.

**Test.** `e2e.TestPullExec`.

**Cost.** A failed stream is 4 MiB longer.

**Since then,** `--exec` [starts its command only on a whole copy](../exec.md), and writes no marker.
