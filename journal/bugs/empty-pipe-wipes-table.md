# A failed dump replaced a table with nothing, or with its first rows

**Found by** a model-run tester. That a short pipe replaces a table was a documented limit.

**How it showed.** `false | gzip | tidemark load t - --replace` emptied the table, and exited with 0. So did two empty pipes, and an empty file that a failed dump had left. A pipe that ended after some rows left just those.

**Cause.** The only guard asked whether a pipe had no rows, which is a judgement by looks. It also asked too late what a pipe is: compressed pipes, and pipes among several inputs, had become temporary files by then.

**Fix.** Each input remembers whether it came from a pipe, and `doubtOf` in `tools/load/whole.go` is the one rule. A pipe, or a file without rows, replaces a table only if its count was given, it is zstd from `pull`, or the user passes `--assume-whole`.
A count does not cover a cut within the last value, so a counted CSV pipe must also end its last line, as [a file now must too](load-destroys-unnamed.md#cut-files). A pipe that is sure to be refused is refused at its first bytes.
A missing table has nothing to lose, so a pipe may still create one. Such a load then does not ask for leave to replace, in case the table appears meanwhile.

**Options that lost.**

| Option | Why |
|---|---|
| Trust a gzip or zstd trailer | The compressor writes one when its source fails, too. |
| Refuse input that is much smaller than the table | It guesses, and misses a cut near the end. |
| Trust the checksum of a listed export | The first version did. A model-run tester saw that a slice can be the very start of a longer text. |
| Only `--expect-rows` | A live source often has no count, and its user would have no way to say so. |
| Ask for a count with every file | A script can test the command that wrote a file before it names the file. It cannot do that with a pipe. |

**Cost.** A script that replaces a table from a pipe, or from an empty file, must add a flag. A plain file that was cut after some rows is still taken, unless it is counted.

**Tests.** `load.TestOnlyInputThatIsKnownToBeWholeReplacesATable`, `load.TestAPipeThatCannotReplaceATableIsNotRead` and `load.TestAPipeMayCreateATableButNotReplaceOneThatAppearsMeanwhile`.
