# An entry that passed through the publication left wrong rows

**Found by** a model-run tester, just after [the rule of fresh copies](follow-guesses.md) was built. Each case showed in every run, twice on PostgreSQL 15 and twice on 18.

**How it showed.** The source was `following`, copied nothing, and differed from PostgreSQL for good.

| In PostgreSQL | In an export | Fix |
|---|---|---|
| A partition's parent joined a publication with `publish_via_partition_root`. That stopped the follower, and was undone | No write from the time in between | The stream describes a partition just before it sends a change under the parent's name. That is now a gap. |
| A schema joined, which lifts its tables' filters. That stopped the follower too | Rows outside the filter | Every look notes the tables that it finds published in another way, even if the follower then stops. |
| A partition had an entry with a list of columns while the follower was down | Nulls in the other columns. Release 0.6 was right | A row may lack a column only if that was added, and only up to the look that saw it. |
| A table moved to a published schema and back | Rows outside its filter | The shape has the row that ties each table and parent to its schema. |
| `SET EXPRESSION` rewrote an unpublished column that a filter reads, in two runs of two on 18 | The rows of the old filter | The shape has the writers of the filter's columns. |

**Cause.** The rule assumed that a change which is undone writes a row that stays. An entry's row is deleted, and the publication's own is not written. The third case was a guard that had been deleted with the lists of columns, together with its test, which is back.

Reading the code showed one more. While a parent stands for a partition, the stream has no truncation that names the partition. So such a partition's new file now means a copy.

A command that is refused as it starts takes the source over to leave its note, but only if that is stopped, and is of the same database and publication. So a mistaken command still stops no follower.

**Cost.** `SET SCHEMA` now copies a table, and so does the truncation of a partition that is published without its parent under `publish_via_partition_root`.

## What is left

An entry that only adds or lifts a row filter, and comes and goes between two looks, shows neither in the stream nor in the catalog. The rows that were written meanwhile stay wrong until the table is copied, and `sources verify` finds them.
It takes a table with a filter, or a partition that is published as a table of its own. A list that leaves out only a column which was added between the same two looks is as silent.

| Option | Why it lost |
|---|---|
| Refuse filters and such partitions | It is exact, but both are common, and the second is PostgreSQL's default. |
| Copy whenever the stream describes a table again | It does so after each `ANALYZE`, and at each connection. |
| Watch the counters of deletions from the publications' catalogs | They lag, a crash resets them, and they count all publications. |
| Have PostgreSQL test each row against the filter | It finds rows too many, but not rows that were left out. |

**Tests.** `entries_test.go` in `rigs/following`, where `TestAFilterThatComesAndGoesUnseen` is marked for what is left, and `TestOnlyRowsWithTheTablesFirstColumnsAreFollowed` and `TestAChangeUnderAnotherTablesNameIsAGap` in `changes`.
