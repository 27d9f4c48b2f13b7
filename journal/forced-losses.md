# Which known losses no rule can end

**The problem.** Five known issues had been narrowed again and again, and each narrower case bred another. A review then gave five arguments, A to E, that no rule can end them, so that they would belong in [the fault model](../docs/promises.md#the-fault-model).
A wrong proof would hide a bug for good. So each argument was checked, case by case, against the code and the marked test. The check was made by a model that wrote neither the arguments nor the code. It is reasoning and one experiment, and no machine has verified it.

**The test of an argument.** It must give two histories within which every bit that can be read, and every message, is the same, and which need different answers. The marked test must be one of them.
A limit that comes from one of our own formats or bounds is a choice, and is not forced.

| Argument | Case | Verdict | Now |
|---|---|---|---|
| A | A failed `pull -o -`, behind a filter that picks rows | It holds. | In the fault model |
| A | The same behind `iconv`, before DuckDB | It does not cover this. | Fixed |
| B | Strays with no address of the real cluster | It holds. | In the fault model |
| C | A witness has lost every mark, but has its rows | It fails for the marked test. | witness-unheard |
| C | A witness returns after 128 restarts | The bound is our choice. | witness-unheard |
| None | The images are of version 4 | It is a limit of a format. | witness-unheard |
| D | Every copy of a prepare is gone | It holds. | In the fault model |
| D | Every copy of a state is gone, and no write was lost with it | It does not cover this. | lost-state-needs-recovery |
| E | A row beneath a bad block, in a table with no sums of versions | It holds only once the logs are cut, so not for the marked test. | mending-stalls |
| None | The four other stalls | Nothing was argued. | mending-stalls |

## A. A stream behind a filter

**The argument.** Behind a filter that picks rows, a failed stream equals a whole smaller table.

**It holds.** Take a filter that passes each true row at most once. Whatever a failed pull writes, the reader gets some true rows and then the end, as it does from a whole pull of a table that has only those. Withholding all rows gives an empty table.
It assumes that `pull` ends, and kills no program that it did not start. Only the exit code can tell, and [`--exec`](exec.md) is the form that waits for it.
`pull.TestBehindAFilterThatPicksRowsThePullNamesItsFailure` requires the error, and that the reader gets nothing but the table's first rows.

**It does not cover `iconv` before DuckDB,** which the same known issue listed. That filter passes any valid text, so the question is only whether DuckDB refuses some text. It does, if a line is long enough.
We cut a CSV of 30,000 rows at ten places, added an imitation of the part of the marker that `iconv` passes, and piped that to DuckDB 1.5.1, once each.

| Spaces in the marker | Streams that DuckDB took, of 10 |
|---|--:|
| 128 KiB, as today | 8 |
| 3 MiB | 1 |
| 40 MiB | 0 |

So the case is not forced. But a longer marker would be one more special case, for one reader's buffer.

**The fix: the marker's valid text must fit no dialect.** DuckDB guesses the delimiter and the quote, and can find a pair under which bad quotes and wrong numbers of fields are data. But a dialect has only one line end.
So the marker now has `\r`, `\r\n` and `\n` on both sides of a quote, before its bad bytes. We gave DuckDB 1.5.1 an empty stream, and 36 streams of four shapes with 3, 300 and 30,000 rows, cut at random or at their ends. Each had an imitation of the marker's valid text.

| Marker | Streams that DuckDB took, of 37 |
|---|--:|
| As it was | 25 |
| With zero bytes | 25 |
| With 3 MiB of spaces | 0, but 1 of 10 above |
| With mixed line ends before the spaces | 0 |
| **With mixed line ends after them** | **0** |

The real marker has 20 more bytes. `pull.TestDuckDBRefusesTheMarkersValidTextWhereverAStreamWasCut` tries it at 36 cuts, of which DuckDB took 18 before, and `e2e.TestAFailedStreamFailsDuckDBBehindIconv` tries the whole pipeline.
This rests on DuckDB's default of strict parsing. A reader that is told to skip bad rows takes any marker, and a filter that evens out line ends removes this part of it.

**A second cause lay beside it.** A stream was written in portions that end after the first *byte* of a row. If a row began with `€` and `pull` was killed there, `iconv` stopped at that half of a character.
It passed on neither that nor the marker, and its output was exactly a smaller table, for any reader. Portions now end only between characters, which `pull.TestNoWriteEndsInsideACharacter` checks.

**A filter that fails by itself is forced,** as in `--exec 'iconv -t LATIN1 | psql'`. We gave `iconv` four rows, the third with a euro sign, and `cmp` found its output equal to a whole table of the first two.
So `psql` sees the same bytes and the same end in both histories, and nothing that `pull` writes can reach it. Only stopping `psql` would help, and [the guard that did so](exec.md) could not reach every reader. `pull` fails, and the manual's recipes commit after `&&`.

## B. Strays

**The argument.** Strays hold the same bits whether or not the other cluster exists, and a partition can drop any broadcast.

**It holds.** The real nodes joined after the image, and were off while the strays joined. So the strays' disks are those of a cluster that grew from a sound lone voter and then lost it, and that cluster must serve.
[The earlier entry](bugs/witness-unheard.md#what-no-rule-can-tell) objected that the marked test has one network, where a broadcast would find the other side. That is true of the test, but nodes may be cut off within the fault model, and no broadcast crosses a router.
A broadcast would only make the case rarer. A registry that must answer before a node serves would end it, but is state outside the cluster, which could be rolled back too.

The model's row for an only voter already had this case, and now says where the asking happens. `e2e.TestStraysStopOnceTheRealClusterAnswersAtTheFoundersAddress` requires that the real cluster keeps its data throughout, and that the strays stop and say why once it can be reached.

## C. A late witness

The writes are lost while the witness is silent, which [is forced](two-old-disks.md#what-no-rule-can-tell). The question is whether the cluster could still be stopped when it returns. In all three cases the witness keeps its rows.

**Every mark is lost.** The argument is that an undone row then looks like one that was overwritten later. That is so only if the cluster has written the row since.
In `whole.TestAWitnessThatHasLostEveryMarkKeepsItsRows` it has not. The witness has the count of 5, at a later version than the count of 0 that the cluster serves, and no history without a rollback has that.
Nor need the store be taken for a stranger's, since its saved states have the ranges' random ids. Comparing rows would catch only some rollbacks, and was not built. But this one is not forced.

**128 restarts.** The argument is that no bounded record covers every restart. That is true, but nothing forces a bound. A node already keeps some waivers for good, at about 200 bytes each, and the fault model lets the meta group grow by a record for each export.

**Images of version 4.** The review itself calls this a limit of that release's format. [Two tries](bugs/witness-unheard.md#what-is-left) stopped the cluster in the marked test, and lost for other reasons.

## D. A lost state

**The argument.** Two histories differ only in the key of a prepare whose every copy is gone. So a range must stop, drop every row, or serve an old one.

**It holds for a lost prepare.** A logged commit has an attempt, a timestamp and the first key that it locked. The meta group's verdict has no key. So nothing that is left says which other rows it wrote. More copies of the keys would only be more places to destroy.
The range stops, and an operator's recovery serves the stored rows and names all of its keys as perhaps out of date. `upkeep.TestARecoveryNamesARowWhosePreparedWriteIsOnlyInALostState` requires the stored row and that naming.

**It does not hold for a range that lost no write.** The review cited [the earlier proof](bugs/lost-state-needs-recovery.md#what-is-left) as covering this, but that page says the opposite: it holds only if a prepare has also left every log.
In `whole.TestARangeWhoseRowsAreIntactOutlastsItsSavedState` nothing is under way, and the meta group is whole. Today's disks cannot show that, which is why a rule that went on unasked served 57 wrong rows in 1,573 tries.
But a meta group that kept each verdict until its writes were flushed would tell the two histories apart, under the very same fault. That is a cost that we have not paid, and no impossibility.

## E. Mending

**The argument.** Without a sum of versions, a hidden rewrite of the same values leaves no readable trace.

**It holds only if no log reaches back to the version that can be read.** The totals then prove the row's values and not its version, and a wrong version would make replicas judge `if_version` differently.
The range stops, as the model's row for a bad block on every replica says. `replica.TestAVersionBeneathABadBlockIsNotBroughtForward` requires the stop where nothing proves a guess.

**The marked test is not that case.** In `replica.TestAReplicaIsMendedFromAVersionBeneathItsPeersBadBlock` the logs have room for 64 MiB, and no rewrite could hide from a log that has every write since the row was made.
The lack of sums is our choice too, since a scan after the upgrade could give an old table its sums before any block goes bad.

**The four other stalls have no argument.** That the manual calls such a range lost proves nothing. Each stops the range, and none gives a wrong answer.
