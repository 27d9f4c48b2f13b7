# Changes were wrong after a table got other types

**Found by** a model-run tester.

**How it showed.** A table was made again, with `uuid` and `timestamp` in place of strings. `--changes` left out rows whose text differed, and named keys that the earlier copy did not have.

**Cause.** The earlier copy was parsed with the present types, which converted its values.

**Fix.** Values are compared as they are written. If a key would now be written differently, no change can name its row, and `pull` asks for a whole copy.

Recording each copy's types beside it lost, because jobs rename their copies, and earlier copies have no record. The text cannot show which columns were the primary key, so that alone goes in an extended attribute. Without the attribute, the changes are right only if they are applied by the present key.

**Test.** `e2e.TestChangesAcrossOtherColumnsTypesOrKeys`.

**Cost.** Each row of the earlier copy that differs is rendered once more.
