# The documents disagreed with each other

**Found by** a model that listed every promise in the manual, the help texts and the Go client's comments. It found 16 places.

| Subject | What was done |
|---|---|
| After an error other than an unknown outcome, a call changed nothing; but a 503 might have taken effect, unaudited | The product now keeps the stronger statement. [A change in doubt gets 504, and is audited](../at-most-once.md). |
| Every export loads back; but `load` stops at a row like the header | [Mended](export-row-like-header.md) for every file that can be known as an export, and the manual states the rest. [A time in the year 0000](year-zero-backup.md) from release 0.1 loads too. |
| A snapshot's name cannot be used twice; but a live name got 200 with other tables | [That gets 409](snapshot-name-taken.md). |
| The disk guard ends the instant that holds most, or that frees most | [It ends a set that frees enough](budget-ends-innocent-exports.md), and both pages say so. |
| A node notices an old copy of its disk by itself, or only with a witness | [It notices all that can be told from a power cut](old-disk.md), and the rest is a known issue. |
| `pull` opens up to 256 downloads, and a node takes 128 | Both were true. The manual gives the bound for each node, and a refused download [turns to another node](stalled-downloads.md). |
| A download is silent for at most 25 s or 30 s; a stale node stops after 4 s or 5 s | The pages give 25 s. The 4 s are the mechanism, and the 5 s the promise, which leaves a second of slack. |
| `--memory-limit` bounds all memory, or all but some | The help text names the exception, which is the indexes that grow with the data. The [requests that passed the limit](add-to-large-rows.md) were fixed. |
| 410 `released` on an active export; what ends an export; what keeps old versions; the client's wait after a 429; a partner's longest body; files that are overwritten in place; what depends on wall clocks; `--base` and compression; what holds a table | Each page that left out a case now has it. |
| Writes never wait for a pin; but pinning "holds up live writes less" | No write waits for a pin to be ready. A pin's commands share the log with writes, which can slow them. |

**Test.** No test can compare prose. `internal`'s tests check that every link leads somewhere, and that every test that the manual names exists.
