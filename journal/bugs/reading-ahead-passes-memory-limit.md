# Reading ahead took a node past its memory limit

**Found by** `TestFiveFloodedNodesKeepToTheLeastMemoryLimit`, which failed in one run of CI. Two nodes with a limit of 512 MiB reached 521 and 652 MiB, a second after a flood of adds to rows of 1 MiB had begun.

**Cause.** A replica [reads rows ahead](../reading-ahead.md) once two lookups in a row were slow. A lookup of so large a row is slow without the disk, and holds several copies of it while its patches are merged. Each replica had eight readers, and nothing bounded their sum.
Dumps at the heap's peaks had up to 31 readers beside five applying workers.

**Fix.** A row of 128 KiB or more starts no readers, and ends the reader that meets it. Such rows are therefore read from a cold disk one at a time for each range, which was not timed.

Eight copies of the test ran at once on 32 cores. The first two builds shared two such rounds.

| Build | Runs that failed, of 8 | The highest peak, MiB |
|---|--:|--:|
| `05bb1002` | 2 | 718 |
| `09c5306b` | 4 | 818 |
| That, with 10 applying workers in place of 32 | 5 | 656 |
| **That, with no reading ahead of large rows** | **0** | **411** |

**The wrong guess** was the applying workers, since each holds every row that its entry changes. A node had too few ranges for their number to matter.

**Tests.** That one is unchanged, and `machinestore.TestLargeRowsAreNotReadAhead` is new.
