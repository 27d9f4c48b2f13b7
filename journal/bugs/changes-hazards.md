# A second run replaced changes that nobody had applied

**Found by** a model's reading of the code.

**How it showed.** With `--base FILE -o FILE --changes`, a night whose load failed was lost: the next run wrote only the newer changes over it.

**Cause.** Any changes could replace any others, although the first run had also replaced their base.

**Fix.** Their [record](copy-taken-for-changes.md) says that the base is gone, and `pull` refuses to replace them. Removing the file is how a job says that it has applied them.

Other changes are still replaced. There the user names the starting point, with `--since` or by moving the base, and refusing would have stopped every job that follows the earlier manual. Adding the new changes to the old would make the file grow for ever.

**Test.** `pull.TestChangesWhoseBaseIsGoneStayUntilTheyAreRemoved` and `TestOnceChangesCanBeSeenTheirCopyFollows`.

**Cost.** A job that replaces its base in place must remove its changes.
