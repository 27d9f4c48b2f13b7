# One command for a partner's night

## The problem

A model-run trial of a partner's week with release 0.5 needed 9 dense lines of shell for a folder of Parquet and DuckDB, and 16 to 18 for each table that was merged. It found these faults beside:

- Over 20 pulls into one folder, a DuckDB query failed 20 times and gave a wrong count twice, in 19,279 reads. `pull` now [exchanges a table's folder](bugs/one-whole-copy.md), but still not several tables at once.
- A rerun resumed an old export, which then expired, although a newer snapshot was live.
- A rotated key, a missing snapshot and a dead link all exited with 1, and `--json` printed nothing.
- Spark 4.1.2 refused any table with a `uuid` column, even if that was not selected.

## The design

| Question | Option | Outcome |
|---|---|---|
| Who has the exports | Each target calls `pull.ToFolder` | Not built. That ends the exports when its own folder is whole, which is before a target has published. Every target would also need its own rules for age, waiting and being up to date. |
| | **The core, which lends them to a target** | Kept. `pull.Stage` is `pull`'s own download, state and Parquet writer, without its request and its plan. An export that ends is just a failed try, since progress belongs to an instant. |
| How a copy is published | `pull`'s plan and exchange | It replaces one table at a time, and keeps no earlier copy. |
| | **A link, replaced by `durable.Rename`** | Kept. Staged files get hard links in the new copy, so a kill before the rename loses nothing and no plan is needed. `durable.Exchange` serves `--adopt`. |
| When a target is up to date | The checksums are equal | Wrong. A checksum misses about one in ten thousand swaps of two values, which is what a transfer can be. |
| | The instants are equal | Wrong. A grant can change within one snapshot, and a partner is not shown its conditions. So even a run that does nothing makes exports. |
| | **Both are, or the SHA-256 of the text is** | Kept. The files are hashed too, at about 0.4 s for 5 million rows. Otherwise `verify` could fail on a copy that `sync` refuses to mend. |
| `--then` after a kill | At most once | A night would be missed in silence. |
| | Whenever it has not run for the held copy | Adding `--then` to a job that is up to date would run it. |
| | **Owed from before the publication until it succeeds** | Kept. The memo names the copy that was held before, so nothing has to be written in one step with the publication. |
| When a schedule's snapshot is due | Poll the list, and try tables one by one until a refusal has `due_in_s` (`5d46eb74`) | It worked, but waited out the whole deadline for an age that could not be met, and could not tell that the target holds a latest snapshot which has ended. |
| | **A partner may read its schedule** (`f6c3ad6b`) | Kept. Without a deadline, a fixed horizon of an hour was rejected: a job that starts earlier than that would pass for up to date on every other night. So the next time must be nearer than the last. |
| `uuid` and `json` in Parquet | Only the `uuid` as a string (`5d46eb74`) | Spark read it, but polars gave documents as bytes, and pyarrow [could not filter on them](bugs/pyarrow-filters.md). |
| | **Both as strings** | Kept. A label names the documents, so the file still gives back the export's text. DuckDB sees `VARCHAR` in place of `JSON`. |

## What was wrong at first

- **Drafts, without locks.** The first version removed the whole folder of drafts, in any order. A run that had been taken over could then remove part of the next one's draft, or publish its own after losing part of it.
  Reading the code found that, and the model came only afterwards. It has three runs and 50,227 states, and fails if any of five rules is left out.
- **Exports that could not be ended** were forgotten after 10 s of an outage. They held their instant, and counted against the key's limit, until they went idle. The memo now keeps them.
- **A grant that was narrowed during a run** gave exit code 3, since the cluster ends such exports as `released`. The run now asks again, and stops only if nothing shows another grant.
  For the present, a change of the conditions alone still looks like a deletion, and the next run follows it.
- **A test that proved nothing.** Of four faults that were put in on purpose, the tests caught a link that is replaced in two steps, a forgotten command and a check of the instant alone.
  They missed a run that drops its progress, since the bound on bytes was too loose. That test now measures the rerun alone.

## Speed

`go test ./internal/rigs/week -run '^$' -bench Nights -benchtime 1x` makes a table of orders with a JSON column, to which nothing was tuned. On the second night, nine rows in ten have another state and time.
One storage node, one export node and the command shared four cores of a busy guest, with all files in memory. Each cell has the range of three runs, in which the commands took turns. `pull` had no earlier copy.

| Seconds, as `pull` / `sync` | 5,000 rows | 1 million | 5 million |
|---|---|---|---|
| First night, Parquet | 0.07–0.09 / 0.07–0.09 | 1.55–1.66 / 1.62–1.70 | 6.4–6.7 / 6.8–6.9 |
| First night, CSV | 0.05 / 0.05 | 0.57–0.62 / 0.61–0.62 | 2.7–2.8 / 2.7–2.8 |
| Second night, Parquet | 0.08 / **0.12–0.14** | 1.6–1.7 / **3.5–3.8** | 6.6–6.8 / 6.7–6.9 |
| Second night, CSV | 0.04–0.05 / **0.10–0.11** | 0.62–0.64 / **3.2–3.3** | 2.7–2.9 / 2.7–3.0 |
| The same for Parquet, at 200 Mbit/s | 0.08–0.09 / 0.10–0.12 | 2.8–3.0 / 2.4–2.6 | 11.8–11.9 / 12.0–12.1 |
| MB on the wire that night, with no limit | 0.27 / 0.02 | 54.7 / 3.5 | 274 / **274** |
| A `sync` that is up to date, with 3 kB on the wire | 0.03–0.04 | 0.11 | 0.41–0.47 |

The worst gap was the second night on a fast link. When `sync` always compared (`be4bd815`), 3 million rows took 9.5 s as CSV where `pull` took 1.7, and 10.2 s as Parquet against 4.1, in one run each.
The command used only 11.5 s of CPU in the first of those, so most of the wait is the node's first comparison of each piece.

Letting the link decide, as `pull` does, closes that gap, but then a small table is fetched whole on any quick link, to save a fraction of a second. So exports of up to 1 GiB are always compared, and the link decides for larger ones.
**Two costs remain.** Below that size, a second night on a fast link takes up to five times as long as a whole copy, which is about 8 s more at the limit. And on these few cores the large table came nearly whole even at 200 Mbit/s,
with 259 MB. Both would shrink only with a cheaper comparison on the nodes. The row for 200 Mbit/s ran after the one without a limit, so the node had answered the smaller tables' questions before.
The comparison [has since been made cheaper](changed-cells.md#never-much-slower-than-a-whole-copy), and the link now decides from 8 MiB on.
