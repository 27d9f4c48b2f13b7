# A load that added rows stored a value that had been cut

**Who found it.** A model-run tester of release 0.6. The manual admitted it.

**How it showed.** A CSV was cut within its last value. `load` exited with 0, and a row's 98765.43 became 987.00 (3 of 3 runs).

**The cause.** Only `--replace` and `--changes` looked for a missing line end, each after the file's check. A pipe that adds rows has no such check.

**The fix.** The reader of chunks, through which every kind of load goes, makes an unended last line of CSV a bad line. So a file loads nothing, and a pipe loads the rows before it. The two separate checks for CSV are gone.

| Option | Why not |
|---|---|
| Load it, with a note | The right value is overwritten all the same. |
| Take a last value that is quoted | `"a"` may be the start of `"a""b"`. |
| Refuse only if the table has rows | A new table would have the wrong value too. |

**What it costs.** RFC 4180 lets a file lack its last line end, and such a file now needs `--assume-whole`. NDJSON does not, since an object shows its own end. Text that is cut just after a line end still looks whole, and only `--expect-rows` shows that.

**The test** is `load.TestNoLoadStoresAValueThatMayBeCut`.
