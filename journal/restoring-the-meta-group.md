# Restoring the meta group from several damaged copies

## The problem

A table's range that [mending leaves stalled](bugs/bad-block-on-every-replica.md#what-mending-leaves) can be recovered with a named loss. The meta group cannot, since nobody can consent to a catalog in which a repeat applies twice or a verdict is missing.
So bad blocks on every copy cost the cluster, even when each record could be read somewhere.

The hard part is not to find the records, but to know which are right. The copies stop at different entries. One that is behind has records that have since been deleted, one that is ahead has records that did not exist yet, and one that has lost its state cannot say how far it had come.

## The rule

**A replica gathers every version of its hidden keys that any member can find, and takes those that match the sum in its own state.**

The sum lists a 72-bit fingerprint of each record, key and value together, and ends with the exclusive or of their whole SHA-256 digests (`storage/recordsum`). So each candidate is judged by itself, however many there are.
The result is summed once more before it replaces the replica's files, in one atomic step.

So no candidate has to be trusted, and they can come from anywhere (`replica/metarestore`): every readable block of every file, replaced versions included; `before-salvage`, on a node that has lost its state;
a replay of each member's log that takes unreadable records for absent; and the founder's replay from the founding state.

The replica stays at its own entry with its own state, so there is no protocol between copies to get wrong, and no leader is needed. Keys, tables and the oracle's ceiling are in the state, which is never mixed.
A restored replica applies its log, and the others then find their records on it, or mend themselves from it. A damaged node does this at once, without waiting for a command to need the block.

| Design | Why not |
|---|---|
| Forecast which keys each meta command may change, as is done for rows | Expiry and repeats make that depend on the very records that cannot be read. And a command that was added later without its forecast would give a wrong catalog, silently. |
| Save a list of the keys that each entry has changed | The list can be in a bad block too, grows with the lag, and says nothing of a copy without a state. |
| A plain hash of all records | It can check one guess, but twenty doubtful records make a million guesses. |
| Keep all records in the state | They grow to hundreds of megabytes, and the state is saved whole. |
| Store everything twice on each node | It makes the case rarer, and leaves it open. |

## The first sum had a fixed size, and so a cap

It was the exclusive or of a 1,024-bit hash of each record, in one of 32 lanes, and Gaussian elimination found the subset of the candidates that gave it. Its last commit is `2d55d9d`.
It took only 4 KiB, but could question only 896 candidates in a lane, or about 28,000 in all, and took the rest as found. One bad index of a large file hides more than that.

No sum of a fixed size can do. Let a copy that is behind have 2n records, of which a later copy has deleted any n, and let the log between them be gone. Telling those cases apart takes nearly 2n bits, and only the later copy's state can have them.

| Way to lift the cap | Why not |
|---|---|
| Let the entries between the copies name the suspects | A copy can be behind by more than any log keeps. And one sweep of verdicts can make more suspects than the cap. |
| A sum for each span of keys, or more lanes as the records grow | The cap is on the candidates, and another copy can have any number of them in a span where this one has few. |
| A sketch of the difference, as in set reconciliation | It caps the difference in place of the candidates. |
| Fingerprints of 32 bits, with elimination for those that collide | It would take 3 bytes a record in place of 8, but keeps both mechanisms, and by arithmetic a cap at about 7 million. |

None of these was built. `replica.TestTheMetaGroupGoesOnHoweverManyRecordsAreHidden` has 80,000 candidates for the bad blocks of each later copy, of which half are wrong.

## What the test of whole nodes found

`whole.TestAMetaGroupWithBadBlocksOnEveryCopyComesBackByItself` stops one node early under load, and then spoils blocks on all three until each sound one has the last copy of some record. That is about 17 blocks of 26.
Without the rule, both seeds that were tried failed. With it, one seed of four still did. The first node to find a bad block was given up at once, since the other two had not read theirs yet and counted as sound, and it took last copies with it.
So the meta leader now reads all of its records from the disk before it gives up a member with a bad block. Twelve seeds of twelve then passed.

The cases are in `replica/restore_test.go`, and `recordsum.TestCandidatesGiveTheRecordsOfTheSumsMomentOrNone` checks the solver against random histories.

## Records had other bytes after an upgrade

The sum is of bytes, so a record must have the same ones whichever release applied its entry. A node that is behind at an upgrade applies under the new release what the others applied under the old.
We recorded 3,170 steps of the tests of `3d4643c`, and applied each again. Every state and record meant the same, but four of the five kinds of encoded record had other bytes, so no copy could have supplied them to another.

The generator ignores `omitempty` on a type of another package, without a word, which added three fields. An error's tuple had gained an element, and a name's history had its fields in another order.
All are now written as they were, and `meta.TestARecordIsEncodedAsEarlierReleasesDid` holds them to that. About forty more such tags do nothing in commands, states and messages, whose bytes nobody compares.

Encoding all records anew when the sum begins would write them all in one command, and would not help a rolling upgrade. A sum of a canonical form cannot tell a tuple's empty tail from a list's.

## Cost

The state is larger by 8 bytes a record, and is saved whole every 5 s. That is nothing at ten thousand records, and 1.6 MB a second at a million, where adding or dropping a fingerprint takes 1.5 µs.
Each write of a meta record first reads the old one, which most commands did already. So a deletion can now stall at a bad block, where it used to pass over it.
The first command of format 4 reads all records once. A restore holds them all in memory, and the replica applies nothing while it reads, solves and writes them. Peers have one more question.

## What is left

The group comes back if some copy can read its state, and each record that belongs to that state is among the candidates. Otherwise every copy lacks its state or a record that can be read nowhere, and the cluster needs a backup.

A wrong candidate whose fingerprint matches by chance fails the last check, and that copy changes nothing. With ten million records and as many wrong candidates, that happens in one restore of 47 million.
