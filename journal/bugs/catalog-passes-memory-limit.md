# A large catalog takes nodes past their memory limit

**Open.** All that a node holds should count against `--memory-limit`, and a change to the catalog should cost only what changed. A model-run tester **found** both bugs, with empty tables of 1,600 columns and a limit of 512 MiB. With 10 columns, nodes held about 125 MiB.

| Bug | How it shows | Cause |
|---|---|---|
| The leader keeps every catalog | The meta leader holds 0.6 GiB at 80 tables, 1.2 GiB at 120 and 2.7 GiB at 260, until it restarts (3 of 3). By reasoning, thousands of ordinary tables do the same. | Parts are slices of a whole encoded catalog. The leader's briefing of itself is not encoded, so each part that its `Assembly` keeps holds the edition in which it first came. That was 1,071 of 1,502 MB in a profile. Cloning the text should end it. |
| Each export compiles every table | Beside 280 tables, exporting another's one row takes 2 to 3 s, and 3.5 to 5 CPU seconds on every node. Twelve exports take nodes to 595 to 701 MiB (2 of 2). Once, with 40 at a time, they reached 1.2 GiB, and 15 of 680 probes got 503. | Every pin, export or deletion makes a new catalog. Each node decodes all of it, and `meta.NewView` compiles every table again. The catalog's bound of 32 MiB ignores the memory limit. |

[Indexes](indexes-pass-memory-limit.md) have their own entry.

**Tests.** `control.TestTheLeaderHoldsOnlyAFewCopiesOfACatalogThatHasGrown` is marked as expected to fail. The second bug has no test yet.
