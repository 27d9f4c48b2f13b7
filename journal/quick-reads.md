# Reads of half a millisecond, beside forty partners

## The collector

Pebble's block cache lies on the collected heap in a build without cgo, and made each collection last 50 to 80 ms.
