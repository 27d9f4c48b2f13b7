# A copy of a pair's first node waited for nobody

**Found by** a model-run test of the fix for [splinters](splinter-still-believed.md).

**How it showed.** The first node of two was copied while its partner counted as dead. The partner returned, and rows were written. The copy was put back and started first. It served old rows at once, and took writes.

**Cause.** The copy's own list said that the partner held nothing, so it did not wait for that. And it had two members, so it did not wait as a lone node does either.

**Fix.** A copy that has heard no other storage node excuses none, since its list may be of any age. Any other folder counts as lone if it has excused all the rest.

**Test.** `TestACopyWaitsForThePartnerThatWasDeadWhenItWasMade`.

**Cost.** A pair's first node that is copied or moved while its partner is dead for good needs `copy-is-current`. An ordinary restart beside a dead partner takes 1.5 s longer.
