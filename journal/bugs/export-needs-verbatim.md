# A CSV export with `\N` in it did not load back

**Found by** a model's reading of the code. It was documented.

**How it showed.** `load` stopped at the string `\N`, and asked for `--null` or `--verbatim`, even in a `.zst` file from `pull`.

**Cause.** A known export was spared every doubt but this one, so that pipes and files would have one rule.

**Fix.** A known export is read as with `--verbatim`, and the exception is deleted.

**What cannot be fixed.** Other CSV with `\N`, or with a row like a total, has the very bytes of MySQL's null or of a report, as [the proof](../load-declarations.md#why-no-rule-can-tell) shows. That includes a plain pipe that adds to a table, whose checksum is known only after its rows have been written. Such a load stops, names the flag, and stores nothing wrong. Quoting `\N` in exports would change the bytes and the stored totals of released ones.

**Cost.** A file with `\N` is read once more before it is refused, to compare it with the listed exports.

**Test.** `load.TestTheTextFormatsNullIsTextOnlyInAKnownExport`, which replaces a test of the refusal.
