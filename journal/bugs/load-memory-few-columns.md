# A file of 2 MB made `load` take 2.5 GB

**Found by** a model-run test of loading.

**How it showed.** The file had 2 of the table's 200 columns.

**Cause.** Each row was converted to a line of an export, which spells out every null with its column's name. Each worker held a whole chunk of those.

**Fix.** Rows are sent without their nulls, which a put allows.

**What is left.** A chunk still grows by the names of the columns that have values, so very long names over very short values take more than the usual memory.

**Test.** `load.TestMissingColumnsAreNotSpeltOut`.

**Cost.** None.
