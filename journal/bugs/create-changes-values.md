# `--create` merged different strings, and read a time slot as an instant

**Found by** a model-run test of loading.

**How it showed.** `12`, ` 12` and `12 ` all became 12. A field of spaces, and `""`, became null among numbers. The slots `09:30-10:30` and `10:30-09:30` of one day both became 20:00 UTC.

**Cause.** Values were trimmed, and blank ones dropped, before [the check that a type keeps them apart](../load-guessing.md). Any minus after a time counted as an offset.

**Fix.** The spaces around a value are part of its shape, so aligned numbers are still numbers, and one number with two paddings makes the column text. Blank text keeps a column text, unless it is `""` in a file that quotes everything.
A minus after a time without seconds, or before another time with them, is no evidence of a timestamp. No column takes an offset of 16 hours or more.

**Test.** New cases of `load.TestCreateProposesTypesThatLoseNothing`.

**Cost.** A file that writes `""` for a missing number needs `--null '""'` to get a column of numbers, and a note says so.
