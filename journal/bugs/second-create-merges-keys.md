# A second `load --create` made two keys one

**Found by** a model-run test of the clients.

**How it showed.** The first night's file had the account `1234`, so the key became an `int64`. On the second night the same command read `01234` as 1234, replaced that row, and dropped the plus of a phone number.

**Cause.** `--create` keeps such codes as text only when it makes the table. A table that existed was taken as the user's choice, though the user had never chosen its types.

**Fix.** With `--create` and a table that exists, a column of numbers refuses what `--create` would have kept as a code. Without `--create` the user vouches for the types, and such a value is a number as before.

**Test.** `load.TestCreateLosesNoCodeInATableThatItMadeEarlier`.

**Cost.** Such a load reads each number by the general rules, without the quick way for numbers that are written as an export writes them.
