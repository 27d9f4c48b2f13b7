# Shapes of table for the bench

## The problem

Every figure on exports came from the ledger, which has nine short columns, no nulls, nothing to escape, and a memo of 8,192 equally likely words. The formats were tuned on it.
One trial on a table of support tickets, with UUIDs, prose, JSON and sparse columns, cost 17.5 s of CPU a GB to render, where the ledger costs 6.9.

## Options

| Option | Verdict |
|---|---|
| Real data sets | They would have to be stored and licensed, and the replay needs each row as a pure function of its id and revision. |
| One more shape | It would soon be tuned on, and then flatter as the ledger does. |
| A random schema for each seed | Nobody could tune on it, but figures from two seeds could not be compared. |
| **Named shapes, some held out** | Chosen. `ledger`, `tickets` and `events` may be profiled. `orders`, `features` and `articles` are only reported on, and each shape with text has a vocabulary of its own. |

## Details that mattered

- **Prose.** Words drawn evenly from a small list are far too kind to a dictionary. The new text has 32,768 words with Zipf's frequencies, the common ones short, and two words in five are one of the four favourite followers of the word before. It has capitals, commas, quotes, line feeds, numbers and some letters outside ASCII. A test holds its ratio under zstd between 2.4 and 3.4. It was not compared with real text in any other way.
- **Only `events` uses the newer types,** so the others can be measured on earlier releases too.
- **A CSV row can now span lines.** The replay had counted rows by lines, so it now counts them apart.
- **The ledger's bytes did not change,** and a test holds one of its rows. It is now rendered by the same code as the other shapes, which took a row from 316 to 471 ns in one noisy run of each. That is paid in loading and in the replay, and by partners only with `--base-changed`, where it adds about 0.6 s a GB. So compare second nights under one build of the bench, with `--node-binary`.

## The shapes in brief

Every table of the bench has an id, a revision, a balance and a tenant, and `--shape` chooses its other columns.
The six shapes are `ledger`, whose rows have `--width` bytes, `tickets` (730 bytes), `events` (450), `orders` (710), `features` (3,400, in 240 columns) and `articles` (4,400, of uneven prose).
Profile and tune only on the first three. The others show what a gain is worth on a table that it was not made for.
