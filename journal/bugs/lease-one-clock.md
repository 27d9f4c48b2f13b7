# One wrong clock could lengthen a lease

**Found by** a model's reading of the code.

**How it showed.** One node of three was down, and another's clock was 50 s ahead when a lease of 40 s was granted. All three lost power for a minute. The export was then served, with its right bytes.
With a larger error it answered 503 where 410 was due.

**Cause.** With two clocks that differed, the leader could not tell which was right, so it [gave the lease both expiries](../counted-time.md#the-rule), and it was served by either. The right clocks were thus compared with the wrong one's date.
The same could happen with two wrong clocks among three of five voters, or with wrong clocks on nodes that do not vote. A rotation's overlap always took the later date.

**Fix.** From cluster version 5, a lease or an overlap that begins while no majority of the voters agrees records each voter's own expiry. After an outage it is served only if most voters' clocks leave some of it.
Such a majority has a right clock, and that is compared only with itself. A voter that was not heard at the grant must be before every expiry that could be the true one. The lease ends once most voters are past theirs.

Once most clocks agree, and it is known how much is left, the lease gets one expiry again. That corrects its `expires_at` too.

| Option | Against |
|---|---|
| Take the earlier date | One clock that is behind would end every export at the next outage. |
| Grant nothing while the clocks are split | One wrong clock and one dead node would stop all exports, though an outage hardly ever follows. |
| Serve only within both dates | A clock that stays wrong would cost 503s, although it shows how long the outage was. |
| Only settle the date when a third clock is heard | In the test none is, before the outage. |

**Cost.** Each command of the meta group but a batch of verdicts carries the voters' clocks, in about 100 bytes. If a wrong clock is set right during the outage, and no third was heard before it, the export can answer 503 until its lease has run out by both dates.

No rule can serve it then. Let clock B be an hour behind clock A at the grant, and let all three show A's reading plus a minute after the outage. Either B was wrong and the outage took a minute, or A was wrong and it took an hour and a minute.
Disks, clocks and messages are the same in both.

**What no rule can tell.** A lone node whose clocks leap by a day has the same bits as one that slept for a day. The second must end its leases, so the first does. That node is all of its cluster's clocks, so this is outside the fault model.

**Tests.** `meta.TestNoMinorityOfClocksLengthensOrEndsALease` tries every majority that can be heard before and after an outage, with five errors for each wrong clock, among three voters and five.
The stories are in `rigs/whole/clocklimits_test.go`. `whole.TestALeaseThatWasGrantedUnderOneWrongClockOfTwoOutlastsAnOutage` had expected the 503, and now demands 410.
