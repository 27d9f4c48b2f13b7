# One misdated instant hid all earlier ones from `restore --at`

**Found by** a model-run tester, by reading the search, and then with a journal of chosen times.

**How it showed.** If the cluster's clocks were far behind for one round, as on machines that start without the time, every earlier time was refused as being in a gap. `verify` still listed it as covered, and its files were whole.

**Cause.** The search goes back from the last entry, and stopped at the first whose time was early enough.

**Fix.** Each entry has the latest time of any before it. While that is after its own, the search goes on past an entry that does not cover the time.
Always going on lost, since a mistyped time would then read the whole journal, of 50,000 entries by default.

**Test.** `backup.TestAClockThatStepsBackHidesNoEarlierInstant`. No real clock was stepped.

**What is left.** A time that the clocks have shown twice means its later passing. Pruning waits at an instant that is dated far ahead, which costs only space.
