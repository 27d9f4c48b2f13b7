# A second header became a row, and values were swapped

**Found by** a model-run test of loading.

**How it showed.** A file with `email,first,last` was joined to one with `email,last,first`. The second header was stored as a row, and the names below it were swapped.

**Cause.** The check for a repeated header compared each field only with the name at its own position.

**Fix.** The load stops at a row that names a key column, and in most of its fields names different columns, in any order or spelling. That also catches a second header in which one column was renamed. [Exports](bug-export-row-like-header.md) are the exception.

**A wrong guess.** Only tables of text seemed to be at risk, which would have made the check free for all others. But `name,2026,2027` is a valid row of its own table. So every row gets a quick test of its fields' first bytes instead.

**The second fix.** A header that differed only in case passed if all keys happened to ascend, since the file was then [taken for an export](bug-export-row-like-header.md). That guess is gone.
A header that renamed the key, or most columns, passed as well. Now a row of nothing but words stops the load if one word names another column, or the key in a row of three or more, or if most resemble the names, or a byte-order mark comes first.
`--create` also stops at a line with different words in two columns of numbers.

**What failed.** One column's name anywhere is no evidence, because `email` is an ordinary value of a column `kind`. Such rows have digits, an `@` or an empty field, which headings lack. Stopping at every line that starts with a byte-order mark refused exports whose values start with one.

**What is left, and why.** Under `user,first,last`, the line `login,surname,forename` has the form of `bob,Jones,Bob`. Only the meaning of its words tells them apart. A column of any type but text refuses such a line.

**Test.** `load.TestASecondHeaderIsNoRowInAnyOrderOrSpelling` and `TestASecondHeaderWithOtherNamesIsNoRow`. `TestASecondHeaderThatSharesNoNameIsNoRow` shows what is left.

**Cost.** A real row of that kind needs `--verbatim`, as in a dictionary that has its own columns' names among its words.
