# A sparse column of identifiers made every pull panic

**Found by** two model-run tests, of the clients and of exports. It was the first thing that a run over random schemas hit.

**How it showed.** A nullable column held UUIDs or `INV-0001234`, and was null in a run of rows. Every `pull` and `Download` of the table died with
`slice bounds out of range [12:8]`, in every format and at every instant. A plain GET was right.

**Cause.** The decoder prints 32 to 512 rows at a time. For a batch of only nulls it asks the column's source for no values. The source for strings
with a pattern then sliced its buffers, which are sized by the count, at the offsets of the pattern's digits. The tests had nulls in 0%, 40% or 100% of the rows.
At 40% no batch is all null, and at 100% there is no pattern.

**Fix.** The source returns early for an empty batch, and the decoder turns any panic into `ErrMalformed`, so that the client asks for text.

Released clients keep the bug, so the encoder must not show them such a block. It cannot know their batches, because a block serves both formats and the batch
depends on the length of the text. But a batch of nulls needs 32 nulls in a row, or a null in the last row. The reports suggested giving up the pattern in that case,
which would have cost a column that is a tenth null its best encoding in one piece of ten. Instead the encoder wraps the pattern in a dictionary whose indexes are 0, 1, 2 and so on.
Those are a run of equal differences, which takes a few bytes, and every decoder prints a dictionary's strings once, before the first batch.

**Tests.** `columns.TestRandomSparseTablesGiveTheirText` decodes 400 seeded tables with scattered nulls, runs of nulls and nulls at either end. It also checks, for every
size of batch, that no bare pattern meets an empty one. `TestAPatternMayHaveBatchesOfOnlyNulls` decodes the block that a released node writes.
The tests of damaged blocks require that the decoder's own checks find the damage, so that the recovery hides no new panic.
In a one-off run, the `pull` of 4dc95b4 and the new one each took 60 random tables from a new export node, at two instants and in both formats, half of them with `--base`. All 480 copies matched a plain GET.

**Cost.** About ten bytes for each such column of a piece. A client holds that column's text for the whole piece, where it held one batch. The format is unchanged.
