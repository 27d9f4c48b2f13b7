# A new schedule refused a pull that came a second early

**Found by** a model-run test, as a lead.

**How it showed.** Only in a unit test. A nightly schedule was made less than a minute before its first time. An export that was asked for a second before that time did not wait for it, and so would get 404.

**Cause.** The early wait is left out for a schedule whose times are under a minute apart. That distance was measured from the last snapshot, and a schedule that has taken none has its creation in that place.

**Fix.** Before the first snapshot, the distance is that from the first time to the second.

**Test.** `control.TestAnExportWaitsForTheFirstNightOfAScheduleThatIsNew`.

**Cost.** None.
