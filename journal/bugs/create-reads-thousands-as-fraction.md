# `--create` stored 1.200 as 1.2 beside decimal commas

**Found by** a model-run test of the clients.

**How it showed.** A German sheet with tabs had counts such as `1.200` and prices such as `1.019,99`. The counts became decimals with three places, a thousand times too small.

**Cause.** Each column's type was chosen alone. The prices stayed text, since `3,7` may be a list, and only columns of numbers were then asked for the decimal mark.

**Fix.** If some value has a decimal comma, perhaps with a currency, a unit or a percent sign, a column that reads both ways stops the load and names `--decimal-mark`.

**What was weighed.** An earlier test required lists such as `3,7` beside rates such as `1.085` to load unasked. Weights of `3,7` beside counts of `1.085` are the same bytes, so that file now stops too.

**What failed.** The first fix needed a whole column of such numbers. A test of it put one `-` among the prices, or a `€` after them, and the counts were wrong again. The second went by single values for both marks. Then one size `2.5` in a column of text hid the commas, and an IP address passed for billions.
The third let a column with decimal points overrule the commas, and a test brought item numbers such as `1.1` beside prices such as `12,50`, and prices in `EUR`. A file that shows both marks says nothing about `1.200`, so that exception is gone.

**Test.** `load.TestCreateStopsAtPointsBesideDecimalCommas`.

**Cost.** Such a file needs an option.
