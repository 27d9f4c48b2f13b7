# Backups in buckets, encrypted, and in rounds of changes

## The problem

A model-run trial as a ledger's operator deleted 222,994 entries by mistake. With an earlier snapshot in hand, undoing that took two pulls, a join and a load, and 132 acknowledged entries were still lost.
Without one there was only the last full backup, which was local and in the clear, and whose age no metric gave. The loss of the cluster cost everything since then.

The same trial showed a way: a script that repeated a snapshot and `pull --since` on three live tables of 2.5 million rows took 0.6 to 1.5 s a round, and the rebuilt tables were identical. Three things kept that from being a product.

- Each round left records in the meta group for good: the snapshot's end, its name's history, two requests' outcomes, and each table's ended export. Each export also left a delivery for 35 days.
- The last round's snapshot was always live, so no table could ever be deleted.
- Keys were read after the instant, and not at it.

## Rounds, or the observers' entries

| Option | Outcome |
|---|---|
| Ship the entries that observers apply | It restores to any transaction, and needs no pin. But entries are in the store's own formats, loads and changes of columns bypass them, and an instant across 20,000 logs needs a resolved timestamp that nothing computes today. It was not built. |
| **A snapshot and its net changes in each round** | Chosen. It is a client of the public interface, and every round is checked against the write path's totals. It misses a row that is made and deleted within one interval. |

## What the cluster does

**One number for each backup takes the place of all records.** The catalog has a backup's present round. Only that round may take a snapshot, and moving on to a round ends the snapshots of all others but the last one stored.
So a late duplicate of either call is refused, and a name need not be remembered. The client compares timestamps as well, so a cluster that has gone back in time costs a whole copy and no wrong answer.

**A deletion takes its table out of the rounds' snapshots.** A round that has lost a table must not pass for an instant without it, since that is the very instant that an operator wants after a mistaken deletion. It fails, and the next begins.
While a pin is being armed the deletion waits up to 2 s, and then gets a 503 that clients repeat. Abandoning the pin would have passed other requests' pins too.

**The cut of a round's pin keeps the keys.** Reading them before and after, and trying again if they differ, would starve under a run of key changes. Holding key changes back would delay a revocation.

## The layout

| File | Holds |
|---|---|
| `backup.json` | The backup's id, its cluster and its recipients. It has the name of a single backup's manifest, so the two kinds exclude each other, and an earlier release says that it needs a later one. |
| `journal/N.json` | An entry: an instant, and for each table its totals, the entry of its last copy, and its files. It has the SHA-256 of the entry before. |
| `data/N/` | The files of that instant. No name is written twice. |
| `latest.json` | A number that the journal has reached. Without it, the loss of the last entries would look like a backup that had stopped. |

**Whoever creates the next entry is the writer.** A run begins by adding an entry that only repeats the last, so an earlier run fails at its next write. A lock with a lease would have made a restart wait, and so lose more than the interval.
A write whose fate is unknown is repeated with the same bytes until that is known.

**An entry says what may be pruned before anything is.** It has the first entry that can be restored, and the first that this one needs. A table's copy only ever moves forward, so no later entry needs less recent files.
The horizon goes by the earlier of the last instant and the machine's clock, so neither a leap of one clock nor a stopped backup deletes anything.

**Fresh copies are made by the table, beside the rounds.** A new generation for all tables would be simpler, but at 5 TB it would stop the rounds for hours, and would copy still tables whenever a busy one needed it.
A copy is of an entry's instant, which its export holds. A later entry adopts it, unless the table has been replaced meanwhile.

**The writer has only public keys,** so all that it reads again is in the clear: names, definitions, sizes and the hashes of encrypted files. A part's first key is a row's data, and is encrypted by itself. So are the keys in an unfinished backup's plan.

**In a bucket, or with encryption, every file gets a name of its own.** Two runs write different bytes for the same rows, and a bucket has no locks, so one's receipt could otherwise have stood beside the other's file. The manifest is created on the condition that there is none, and unlisted parts go only after that.

### The model

`backup.TestNoOrderOfWritersPrunersAndKillsBreaksAChain` runs two writers, each with its pruner and its copier, in every order of their writes, with one replacement of the table. It makes its entries with the product's own rules.
With six entries it has 39,077 states, and every kept instant can be restored in each. It catches five planted flaws: pruning by a proposal, clearing up before taking over, an unconditional write, adopting a copy across a replacement, and forgetting that an entry needs an earlier one's keys.
The rules were worked out on paper, and the model was written just after the code, so it confirmed the design and did not shape it.

## Restoring

| Option | Outcome |
|---|---|
| Load the copy, and apply each round as transactions | A hidden table takes no transactions, so the tables would pass through wrong states in public. It also pays for each version of a hot row. |
| One merge of all files, from the first key to the last | One thread, with a connection open for each round. |
| **Index the changes in a temporary file, and merge by span** | Chosen. The cluster loads each row once, and spans are sent, resumed and shared as a single backup's parts are. |

The temporary file has no name, and is encrypted with a key that only the process has. A span with more changes than a part should have is cut, which matters for a table that is appended to.
When one run has written all of a table, its rows, length and checksum must be those that the cluster counted at the instant.

A file used to be hashed before its first row was sent. From a bucket that would fetch it twice, so it is now hashed as it is sent, and the part is stored only if that matches.
