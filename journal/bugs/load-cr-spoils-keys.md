# One carriage return put a line feed into every key

**Found by** a model-run test of the clients.

**How it showed.** A CRLF file had a heading with a quoted CR. `load` exited with 0, and stored each key as `"\nA1"`. CRLF rows that were joined to a CR file did the same.

**Cause.** Any CR before the first LF made CR the only line end, also inside quotes, and an LF after it was then text.

**Fix.** Only the end of the first record counts. If that is a lone CR, then CR, LF and CRLF all end lines.

**What was weighed.** Ending lines at every CR would need no choice at all. But a dump that quotes nothing has a value's CR bare, and those files load today.

**Test.** `load.TestNoLineEndBecomesPartOfAValue`.

**Cost.** None for files with LF or CRLF.
