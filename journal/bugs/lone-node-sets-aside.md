# A lone node set its only copy aside

**Found by** a model-run review of the code, and then shown on the binary.

**How it showed.** A single node had `--join localhost:7400` and listened on `127.0.0.1:7400`. Its log's directory was out of place for one start. It moved its data to `set-aside-*`, and waited for ever to join itself.

**Cause.** Any address that was spelled differently counted as a peer, and having a peer was the whole test for setting data aside.

**Fix.** A node knows from its list of members that it is alone, and exits with the cause. Addresses count only if that list cannot be read, and even then the data moves only after
[a meta leader has agreed](../giving-up-a-copy.md). Damage that a start finds in the files leaves no mark on the folder, so putting the file back cures it.

**Test.** `TestALoneNodeWithADamagedLogStopsWithItsDataInPlace`.

**Cost.** None. A lone node whose `identity.json` is damaged, and whose `--join` has such a spelling, waits and logs why, where it should exit.
