# A second header became a row, and values were swapped

**Found by** a model-run test of loading.

**How it showed.** A file with `email,first,last` was joined to one with `email,last,first`. The second header was stored as a row, and the names below it were swapped.

**Cause.** The check for a repeated header compared each field only with the name at its own position.

**Fix.** The load stops at a row that names a key column, and in most of its fields names different columns, in any order or spelling. That also catches a second header in which one column was renamed. [Exports](bug-export-row-like-header.md) are the exception.

**A wrong guess.** Only tables of text seemed to be at risk, which would have made the check free for all others. But `name,2026,2027` is a valid row of its own table. So every row gets a quick test of its fields' first bytes instead.

**Test.** `load.TestASecondHeaderIsNoRowInAnyOrderOrSpelling`.

**Cost.** A real row of that kind needs `--verbatim`.
