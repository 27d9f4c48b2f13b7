# A time with a no-break space was refused

**Found by** a model-run test of the clients.

**How it showed.** `1/31/2027, 9:30:00 AM` was not a time if the space before `AM` was U+202F, which recent versions of ICU write and which looks like any other. With `--create` the column became text.

**Cause.** The layouts of dates and times know only the plain space, though numbers already took the others.

**Fix.** Every kind of space in a date or time is read as a plain one.

**Test.** A case of `load.TestEveryFormGivesTheCleanTable`.

**Cost.** One more pass over the text of each time.
