# Rows of nulls escaped the bound on answers

**Found by** a model-run stress test.

**How it showed.** 4,000 reads on 8 streams that nobody read took a node with a limit of 512 MiB to 591 MiB. The table had 1,600 nullable columns with long names. Answers as long, but made of one string, took it to 177 MiB.

**Cause.** A read was charged for its stored row, which was 1.6 KB. What waits for a slow client is the answer, which repeats every column's name, and was 420 KB.

**Fix.** A read is charged for the buffer of its answer, once that is rendered.

**Test.** `api.TestARowCountsAtTheLengthOfItsAnswer`. The same reads took a real node to 353 MiB.

**Cost.** A read that is refused has been rendered for nothing.
