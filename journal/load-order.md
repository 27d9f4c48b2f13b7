# The order in which a file is loaded

## The problem

Three wishes pull apart. A key's last row must win. A rejected file must leave a state that is easy to describe. And all nodes
should work, although most large files are sorted by key, so that reading from the top feeds one range at a time.

## Options

| Option | Why not |
|---|---|
| Read in order, many transactions at once | Right, and used for pipes, but a sorted file keeps one leader busy. |
| Give each worker a slice of the file | A repeated key's winner depends on timing. A bad line leaves scattered rows behind. A CSV cannot be cut at an arbitrary byte, which may be inside quotes. |
| Copy pipes to a temporary file, and treat all input alike | Needs as much disk as the table. |

## The choice

Read a file twice (eeb0ede). The first pass checks every row, samples keys for splitting, and notes the place, CRC and key span of each chunk. The second
takes chunks from all over the file, keeping the order only of those whose spans overlap. The writer applies the same rule to
transactions, so it does not matter to the result that ranges split or move meanwhile.

The extra pass is cheap beside the writes: with a cluster that costs nothing, four cores convert and batch 3.3 million rows a
second of NDJSON or CSV, and 1.7 million of PostgreSQL's CSV (`BenchmarkLoad`, f562e73, AMD EPYC).

Ordering chunks by the *ranges* that they touch looked simpler, but fails on paper: the chunk that straddles each boundary
chains every range of a sorted file to the one before.

Removing either ordering rule makes `TestTheLastRowOfAKeyWins` fail.
