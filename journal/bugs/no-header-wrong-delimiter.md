# Without a header, `load` split rows at the wrong character

**Found by** a model-run test of loading.

**How it showed.** With `--no-header`, `A1;12,50` became the key `A1;12` and the price 50.00.

**Cause.** The loader took the first delimiter that gave the first row the right number of fields, and the comma came first.

**Fix.** If two delimiters fit, the load stops, and asks for the new `--delimiter`.

**What was weighed.** Looking at more rows, or at which reading fits the types, would settle more files. But one bad line could then tip the choice, and here both readings fit every row and every type.

**Test.** `load.TestWithoutAHeaderTwoDelimitersThatFitStopTheLoad`.

**Cost.** Some files that were read rightly by luck need the flag.
