# An id that a spreadsheet had rounded was loaded

**Found by** a model-run tester.

**How it showed.** `1.23457E+10` went into an `int64` column as 12345700000.

**Cause.** Missing digits were refused only from twelve on, where a spreadsheet always rounds. It also rounds shorter numbers in a narrow column, and C's `%g` does from seven.

**Fix.** From six digits on, `load` fills in no zeros for a number that is written as those programs do, in an `int64` or a `decimal` column.

**An option that lost.** Refusing every exponent that leaves digits out would stop R's `1e+05` and Java's `1.25E7`, which are exact. So is a JSON number.

**Cost.** A round `1.00E+06` in a CSV must be written in full. A `%g` whose rounding ends in zeros, such as `1e+06` for 1000001, cannot be told from R's, and still loads.

**Test.** `load.TestANumberThatWasRoundedForDisplayIsNotExact`.
