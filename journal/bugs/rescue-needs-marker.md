# `ranges rescue` could not read a store that had lost a marker

**Found by** a model's reading of the code.

**How it showed.** The command refused a folder in which only an empty `marker.*` file of the store was missing, although all rows were there.

**The cause.** Pebble finds its format and its manifest by the names of those files.

**The fix.** The command makes them again, for the last manifest that has a sound record. The store's own check still refuses one that is older or shorter than what was synced. A node does not do this by itself, since it can be rebuilt from its peers.

**The test** is `whole.TestRowsAreRescuedFromAStoreThatHasLostAMarker`.
