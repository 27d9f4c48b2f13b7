# `op_index` named an operation that would not fail

**Found by** a model-run tester.

**How it showed.** A transaction had two operations on one row. A small `update` and then one that took the row past 1 MiB got `op_index` 0. A stale `if_version` and then the true one got `op_index` 1. Each named operation succeeded by itself, so a program that dropped it kept the bad one. Both showed in 3 runs of 3.

**Cause.** A node folds a row's operations into one write before it sees the row. It kept only the first update's number, and blamed the later of two different versions.

**Options.** Blaming the last update is wrong when the large one comes first. Numbering each cell that survives is wrong when an update shrinks a column that a later one sets again. The node could probe the row afterwards, but the range has recorded the failure by then, and a repeat would get another answer.

**Fix.** From cluster version 7 the write says enough for its range to judge. It names the operation that asks for a second version. It also lists its updates, with only the cells that were overwritten, and on a failure the range searches by halves for one that takes a fitting row past the limit.

**Cost.** A few bytes for each update, and any overwritten cells, only where a transaction updates one row several times.

**Test.** `e2e.TestOpIndexNamesAnOperationThatFails`.
