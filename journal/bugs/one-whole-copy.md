# A table's folder showed two nights, or a part of one

**The rule.** A reader of a table's folder sees one whole copy at every moment. Parts are staged beside it, and the two folders are exchanged in one step.

**How we knew.** In release 0.5, the next night's parts waited in the table's folder under names that begin with a dot. We had assumed that readers skip those. DuckDB and polars do not:
with `ledger/*` they read 46,433 of 30,000 rows while `verify` passed, and polars could not read the bare folder at all.
The parts were then swapped one by one. After a kill among those steps, the README's query read 21,775 of 30,000 rows. The manual said to look at the manifest, which no reader does.

## Options

| Option | Outcome |
|---|---|
| Stage beside the folder, and still swap one by one | It ends the first fault alone. |
| Stage in a hidden folder under the final names, and exchange that | `lake/*/*.parquet` would read both nights for the whole download, since those readers enter hidden folders too. |
| Make the table's folder a link to the current copy | It changes the layout that partners read, and `lake/**/*.parquet` finds every copy behind the link. |
| Build the new folder outside `lake/` | No pattern under `lake/` would ever fail. But the parent is often another file system or closed, and a kill would leave a table's worth of rows where the user never pointed. |
| **Stage under other names, link them into a second folder at the end, and exchange** | Chosen. |

Only the last was built. Staged parts end with `.part`, so no pattern for Parquet files finds them, however long a download or a missing shard takes.

**Why hard links.** An exchange is the one step that cannot be repeated, since a second one undoes the first. With links, the second folder is never the only home of a new part.
So a run that finds a plan needs not know whether the exchange was made: it clears the second folder, and builds it again. Parts that are already right, and other shards' parts, cost no copying.
Shards take a lock for this, since one could otherwise exchange away what another had just shown.

**The barrier.** Just before and after the exchange, both nights have their real names somewhere under `lake/`. A file `incomplete.parquet`, which is not Parquet, lies beside the second folder for as long as that exists.
So `lake/**/*.parquet` fails in that time, and after a kill in it until the next run. It never counts a row twice. The file has text, because some readers skip empty files.

**Without an exchange.** NFS has none, a mount point cannot move, and some file systems have no hard links. Two renames would serve only some of these, and between them `lake/*/*.parquet` would silently lack the table.
So all such folders are changed in place behind the same barrier. The old parts still go before the new ones come, for a reader that is set to skip bad files.
A mount point's parts are staged outside it and copied in. Staging inside would save the copy, and bring back the first fault.

**What we nearly missed.** A process whose working directory is the table's folder moves with it, so `pull -o ../` would have lost its way halfway. That case is changed in place.
The new folder is given the old one's owner, mode and access lists, and other programs' hidden files move over to it.

## Results

Two readers ran in a loop over a table of 200,000 rows in 13 parts. It was replaced 20 times, half of them by four shards at once. Each cell counts 49 reads.

| Pattern | DuckDB: whole, failed | polars: whole, failed |
|---|---|---|
| `lake/ledger/*` | 48, 1 | 49, 0 |
| `lake/*/*.parquet`, or for polars the bare folder | 48, 1 | 48, 1 |
| `lake/**/*.parquet` | 44, 5 | 44, 5 |

No read had a wrong count or two nights. A read that lists the old names and opens them after the exchange fails, because a part's name holds its instant.
Two folders that release 0.5 left, one killed among its removals and one while staging, were finished with no part fetched twice.

**What is left.** Tables change one after another, so only the manifest says that all are of one instant.
A container that had mounted the table's folder itself [kept the old, emptied one](mounted-folder-empties.md). The exchange on macOS has been compiled, and not run.

**Tests.** `pull.TestAReaderOfATablesFolderNeverGetsAMixtureOrAPart`, `pull.TestAnEarlierReleasesHalfSwapIsFinished`, `pull.TestAnExchangeKeepsWhatOtherShardsHaveShownSinceItWasPlanned`,
`TestAPullThatIsKilledAtAnyStepLeavesOneWholeCopyAndIsCompletedWithNoCluster` and `TestATablesFolderThatCannotMoveIsStillReplacedWhole`.
The kill test takes the place of one that killed `pull` at a removal in the table's folder, which no longer happens. It makes the same checks at five steps, and also looks at what readers see.

**Cost.** Each part takes one link and one more removal, and each table six more syncs.

**A model-run tester** replaced a folder that 0.5 had written 85 times, with one to three shards, and killed `pull` 255 times at random system calls. All 116,391 listings of the table's folder were one whole copy, and every folder that was completed verified. Two small working files of killed shards stayed in `lake/`.

## A shared folder's first night

Shards showed their parts as they came in a folder with no whole copy, so after the first of two a reader found half of the table. This was the known issue first-shards-show-part.
The first shard of a shared folder and the only shard of its own folder have the same arguments and see the same empty folder. One must hide its parts and the other show them, so the user has to say which it is.

| Option | Outcome |
|---|---|
| A flag for shared folders | Nothing changes for anyone who does not know of the flag, so the wrong answer stays the default. |
| Show the parts behind the barrier until all have come | An own folder would have the barrier for good. A reader that skips bad files would still get a part of the table. |
| Wait for the others before exiting | Shards that run one after another would never finish. |
| **Keep the parts staged until the copy is whole, unless `--own-folder` is given** | Chosen. Forgetting the flag shows no rows, or last night's, and never a part. |

Only the last was built. A folder whose manifest shows that it already has only some shards of these tables needs no flag, so most jobs of release 0.5 with a folder for each machine go on.

The rule replaces the files with which shards signed in, and about 170 lines that inferred from them who had brought the last copy. That inference had the same fault in a second form:
if only the first shard had come while the table had one part, the folder counted as its own, and showed a part once the table grew.

**The price.** A shard that lacks the flag, in a new folder or in one where its small table was whole, exits with 0 and shows nothing new. It says so and names the flag, and the run with the flag fetches nothing again.
At first it never failed, and so [left a folder stale for good](lone-shard-stays-silent.md). Empty sign-in files that 0.5 left stay, and nothing reads them.

**Tests.** `TestAFoldersFirstShardShowsReadersNoPartOfATable`, and `TestShardsReplaceAWholeCopyOnlyOnceAllHaveCome`, whose cases for own folders now pass the flag.
