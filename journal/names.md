# One name for each thing

**The problem.** A model-run review found eleven types called `Part`, "doubt" in 98 files for four different things, and 83 comparisons with bare version numbers. Older entries of this journal use the former names.

| Was | Is |
|---|---|
| `Part` in `meta`, `export`, `piece`, `ingest`, `parquetfile` and `backup` | `ExportPart`, `ListedPart`, `PartRequest`, `UploadHeader`, `PartSpec` and `TablePart` |
| `part` in `control`, `layout`, `standing`, `load` and `pull` | `catalogPart`, `tilingKey`, `region`, `inputFile` and `partialFile` |
| A doubted disk | `quorum.MaybeRolledBack` |
| Doubtful records, in or after a bad block | *Tainted* ones |
| A lease's doubt | `meta.ClockUncertainty` |
| A caller's doubt about an outcome | An *ambiguous* outcome |
| `m.Format >= 5` | A constant for each rule, such as `meta.DropsSince`. A house rule refuses bare numbers. |

`client.Part` is public, and stays. So does *in doubt* for a prepared transaction and its rows, which is the usual term. `load` still speaks of doubts about its input.
The fields `Doubt`, `DoubtTerm`, `Doubted` and `Doubtful` stay too, since encodings hold the names of fields. The records of released formats are unchanged, and their test has a table of renamed structs.

**A trap.** A `//msgp:vartuple` directive names its types in a comment, which a rename passes over. The next `go generate` turned one message from an array into a map. We saw that in the generated code's diff, before any test ran.

## Code for old programs

We deleted the benchmark's way of filling tables on nodes of 0.3 and earlier, and the client's advice for nodes of 0.4 that cannot recover the meta group. The benchmark's fake cluster had been taking the old way, so its unit tests now load tables as users do.
The review had counted about 260 lines, but most of those serve something else:

| Kept | Why |
|---|---|
| `listener/halfclose.go` | It serves [any client that closes its sending side](slow-or-gone.md), which the changelog promises. |
| The fallbacks in the client's `base.go`, `batch.go` and `signedcall.go` | Proxies, nodes of 0.5 or a changed secret reach the same branches. |
| The client's trust in a given URL that names no cluster | A node that has yet to join one reaches the same branch. |
| `refuseOldRepeat` | It reads a record that 0.3 stored. Without it, [a retry could bring back a deleted key](bugs/key-retry-across-upgrade.md). |

A search for runs of eight or more repeated lines found none in the product but imports and tables of routes and flags.
