# Changes were told from a base that had lost rows

**The rule.** Changes are told only from a base that is proved to be what was pulled.

**How it showed.** Last night's plain copy of 1,000 rows lost its second half at a line's end. `pull --base OLD --changes FILE` exited with 0, and the changes lacked the delete of row 900. The partner's database kept that row, and no later night would remove it.

**Cause.** `pull` left a label with the copy's length and CRC in an extended attribute, but compared those only if the primary key had changed. The manual only asked that the base be as `pull` wrote it.

| Option | Result |
|---|---|
| Refuse a base whose label does not match | It trusts any file that has none. It also refuses the right base after `cp new old`, which leaves the older label on `old`. |
| Demand a matching label | `cp`, `rsync`, `-o -`, curl and file systems without attributes all give right bases that have none. |
| A record beside each copy | It does not follow `mv`, and no earlier release wrote one. |
| Any one of four proofs | **Chosen.** A matching label, a manifest beside the file, the lengths and checksums of Tidemark's own zstd and Parquet files, or a delivery with the same length, checksum and SHA-256. Earlier releases already left all four, so no format changes. |

The base is proved before the export is made, so that a refusal is quick and leaves nothing, and again after the comparison, since a download can take hours. Each proof reads the base once if its label matches. The cost was not measured.

**Limits.** A plain copy with no label and no manifest serves only while its delivery is kept, which is 35 days. An empty file without a label is how a first night is asked for, so `pull` accepts it and says so.
A proof says that the bytes were pulled, and not that they are the ones which the partner's database holds. The first draft of the test edited a base into exactly a later delivery's text, and it was accepted. The manual's recipes name the copy in the table's comment for that reason.

**Tests.** `e2e.TestChangesAreToldOnlyFromAProvedBase` and `pull.TestNoChangesAreToldFromABaseThatIsEmptiedDuringTheDownload`.

**A model-run tester** tried 14 bases. Those that 0.5 had pulled or piped, and a copy by `cp`, gave the right delete. Those that were cut, compressed again, doubled, or rewritten by pyarrow or polars were refused. A base that is cut to its header passes if an empty slice of the table was ever delivered, which is the limit above.
