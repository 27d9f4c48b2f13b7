# One partner could grow the meta group without bound
Verdicts and evictions are [now bounded](#verdicts-and-evictions). The records of requests are a limit of [the fault model](../../docs/promises.md#the-fault-model).

**Found by** a model-run reading of the code.

**How it showed.** Every export leaves a record of about 350 bytes in the meta group for good, so that its URL answers 410 with its reason for ever. Nothing limited how fast a key could create and delete exports,
and an export of a named snapshot needs no pin, so it costs its partner only a request.

**Cause.** `max_exports` bounds a key's active exports, and nothing bounded its ended ones.

**Fix.** A partner may create 10,000 exports at once, and then 10,000 a day. Beyond that it gets 429. The leader checks this before it proposes, and a repeat of a request does not count. A partner can thus add about 3.5 MB a day.

**What was weighed.** Forgetting old records would bound the size. But an export's id follows from its idempotency key, so a repeat of a very old request would then make a new export under the old URL, with newer data.
That is worse than the growth. Ids would first have to include the instant, which would end the URLs that exist.

**A second look.** A signed URL proves that its export existed, so a node could answer 410 to one that has no record, and an id that included the instant would keep an old URL from opening newer data.
That settles downloads, but a record holds up three more promises, and we did not build it.

| Promise | Without the record |
|---|---|
| The 410 gives the reason for which the export ended | The URL was signed before the end, so it cannot say. |
| `GET /v1/exports/ID` describes an ended export, with the SHA-256 that `verify --export` checks | The path has no signature, so the answer would be 404. |
| A repeat of a creation gets the first answer however late, and an ended snapshot's name answers 410 | Clients choose these keys and names, so nothing but a record tells a used one from a new one. |

The last row cannot be met in bounded room by any design, since there is no bound on how many keys and names have been used. Admins' changes are [remembered for good](../at-most-once.md) for the same reason.
A bound therefore needs a promise with a horizon, such as a year, which is a change of the interface. Shorter records would only slow the growth.

**A third look, by what each record guards against.** We asked which records could go once that can no longer happen, so that no promise would change.

| Record | It guards against | When that can no longer happen |
|---|---|---|
| An ended export | A request to its URL, which must get the true reason | Never. Even a deleted key's URLs must answer. The reason is one of four, and is chosen after the URL is signed, so it takes some bits for each export in any design. |
| An ended snapshot, and the history of a name | A second use of the name, or a late copy of a deletion | Never, for a request that has no date. |
| The result of an admin's change | A repeat | When its key is deleted, or after 90 s if it has no `Idempotency-Key`. |

Only some of the last row can go. Those are the fewest, and only an admin makes them, so a sweep would bound nothing, and would add a way to apply a change twice. We left them.

**A bound that forgets nothing.** Since no record can go, we bounded how many a partner can make. A partner's key may make a million exports in its life, which is about 350 MB, and then gets 403. Only an admin can give it another key.
That is 27 years of a hundred tables a night, or 100 days at the daily limit. The count is in the meta group's store, so it outlives failovers. Entries of earlier releases are not counted, so their logs replay as they did.

A partner cannot write, so it causes no [verdicts](lost-range-tears-other-tables.md). Those take about 60 bytes for each transaction across tables that a fault interrupts. One could go once every range of its attempt has logged the outcome,
and no late command of that attempt can arrive. Nothing reports that to the meta group, and a verdict that went too soon could tear a transaction, so they stay.

**Test.** `meta.TestAPartnersKeyLeavesABoundedNumberOfRecords`, `control.TestAPartnerCannotMakeRecordsOfExportsWithoutLimit`, and `meta.TestVerdictsTakeBoundedRoom`.

**Cost.** Two limits that did not exist. Each new meta leader counts the daily one afresh, and an admin's exports and named snapshots are not counted.

**A fourth look.** The released manual promises the 410 with its reason for ever, and a repeat is dated afresh at each try, so no date shows that a record is spent. Any horizon thus breaks a released promise, or lets a repeat apply twice.
Giving an admin's key the partners' limit would bound nothing, since an admin makes keys, and it would stop a backup job after a million runs. The records are in the store, and take no memory.
A schedule leaves a record only for a snapshot that is deleted or evicted, and none for one that runs out.

**A proof for the records of requests.** The manual promises that a repeat of an export's creation, or of an admin's change, gets the first answer however late it is sent. Suppose that the meta group had at most *b* bits.
There are more than 2<sup>*b*</sup> sets of ids that a client could have used, so two different sets leave the same state. Some id is in one and not in the other. A request with that id and the present date must change nothing after the first history,
and must be carried out after the second, and the cluster cannot tell which it has had. Requiring dates does not help, because a date is that of a copy and not of its request.
This covers exports, snapshots and admins' changes. It does not cover verdicts, which a protocol could collect, or evictions of scheduled snapshots.

The proof had an independent, model-run check, and holds for as long as that promise has no horizon. The known issue was narrowed to the two kinds that it does not cover.

## Verdicts and evictions

| Option for verdicts | Verdict |
|---|---|
| Forget after a fixed time | A range may be down for longer, and would then tear its transaction. |
| The coordinator reports when every range has the outcome | Most verdicts are asked for because the coordinator has died. |
| Leaders report their oldest prepared attempt in heartbeats | It needs no log entry. But an idle range's clock stands still, so it would still accept a prepare that had been held up, after it had reported none. |
| **A command in every range, and a horizon in the meta group** | Chosen. The command moves the range's clock, so that any attempt from before the horizon is overdue there, and is refused if one is still undecided. |

The meta group refuses to judge an attempt from before its horizon, so it never gives two answers. A coordinator that wakes that late reports an unknown outcome.
Only a range that `ranges recover` has rebuilt from an old copy can still hold such an attempt. It aborts it, as one of the last writes that a recovery may lose.
A sweep wakes every range, as a pin does, so there is one only when a verdict is 15 minutes old, and none while a range is down. The verdicts of disk format 3 do not say when their attempts began, and stay.

An eviction's reason takes some bits for each snapshot in any design, so a bound must forget some. The last 4,096 keep theirs. An earlier one answers as a scheduled snapshot that ran out does: 410 with the reason `lease`, or 404 once its schedule is deleted.

The tests are `meta.TestVerdictsTakeBoundedRoom`, `txn.TestASweepFailsWhileARangeMayNeedAVerdict`, `txn.TestAfterASweepNoEarlierAttemptIsPrepared` and `meta.TestEvictionsTakeBoundedRoom`.

## The outcomes of deleted keys

Those were the records that no promise needs, and a marked test showed that they stayed. From cluster version 5, each outcome is also listed under its key, and they are deleted an hour after that is, 5,000 a minute.
The hour is for calls that were under way, such as a key's deletion of itself. We had feared that a sweep could apply a change twice. It cannot, since a deleted key's id is never used again, and its commands are refused.

Filing the outcomes themselves under their keys would have saved the list, about 60 bytes for each, but every look-up would have had to try two places. Outcomes from earlier releases do not name their keys, and stay.
So does that of a living key's request with no id, which an origin from a node that has yet to hear of version 5 cannot be told from.

The other records are those of the proof above. A horizon would bound them only by taking back a released promise, and their growth breaks none. The test is `meta.TestNoOutcomeIsKeptOnceItsKeyCanRepeatNothing`.
