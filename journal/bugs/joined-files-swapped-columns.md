# A second header became a row, and values were swapped

**Found by** a model-run test of loading.

**How it showed.** A file with `email,first,last` was joined to one with `email,last,first`. The second header was stored as a row, and the names below it were swapped.

**Cause.** The check for a repeated header compared each field only with the name at its own position.

**Fix.** The load stops at a row that names a key column, and in most of its fields names different columns, in any order or spelling. That also catches a second header in which one column was renamed. [Exports](export-row-like-header.md) are the exception.

**A wrong guess.** Only tables of text seemed to be at risk, which would have made the check free for all others. But `name,2026,2027` is a valid row of its own table. So every row gets a quick test of its fields' first bytes instead.

**The second fix.** A header that differed only in case passed if all keys happened to ascend, since the file was then [taken for an export](export-row-like-header.md). That guess is gone.
A header that renamed the key passed as well. Now a row of nothing but words stops the load if most of them name columns, or a byte-order mark comes first. Two names in their own places do not count, as in `test,First,Last`.

**What failed.** One column's name is no evidence, even in a row of words: `Manager` is an ordinary `title` beside a column `manager`. Nor are words that only resemble the names, or two words in columns of numbers. Those rules [refused ordinary files](load-refuses-ordinary-rows.md), and are gone.
Stopping at every line that starts with a byte-order mark refused exports whose values start with one.

**What is left, and why.** Under `email,first,last`, the line `email,surname,forename` has the form of `email,Em,Ail`, and `login,surname,forename` that of `bob,Jones,Bob`. Only the meaning of the words tells them apart. So a header that renames half of the columns or more becomes a row,
and so does one that renames only the key of three and moves nothing. A column of any type but text refuses such a line. `--create` makes that column text, with a note that names the line.

**Test.** `load.TestASecondHeaderIsNoRowInAnyOrderOrSpelling` and `TestASecondHeaderWithOtherNamesIsNoRow`. [No rule can tell](../load-declarations.md#why-no-rule-can-tell) what is left.

**Cost.** A real row that mostly names the columns needs `--verbatim`, unless its file is [known to be an export](export-row-like-header.md).
