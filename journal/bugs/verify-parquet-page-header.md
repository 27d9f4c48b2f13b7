# `verify` passed a Parquet file with a damaged page header

**Found by** a model-run test of the clients.

**How it showed.** One bit of a page's uncompressed size was flipped. `verify --export` said OK, and DuckDB could not read the file. Of 1,392 flips in a small file's pages, 53 did that.

**Cause.** A page's CRC covers only its body, and the library that `verify` reads with ignores some fields of the header. [The check of the footer](verify-parquet-footer.md) stopped short of the pages.

**Fix.** `verify` makes each header again, with the writer's code, and compares the bytes. The pages' counts and sizes must add up to those in the footer, and a dictionary's values are counted.

**Test.** `parquetfile.TestEveryWrongBitOfAPageIsNoticed`.

**Cost.** The file is read once more. Its format is unchanged, and release 0.2's files pass.
