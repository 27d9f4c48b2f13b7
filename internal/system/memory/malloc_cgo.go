package memory

/*
#include <stdlib.h>

#ifdef __GLIBC__
#include <malloc.h>
static void trim(int threshold) {
	mallopt(M_MMAP_THRESHOLD, threshold);
	mallopt(M_TRIM_THRESHOLD, threshold);
	malloc_trim(0);
}
#else
static void trim(int threshold) {}
#endif
*/
import "C"

// In a build with cgo, the store takes its blocks and memtables from C's allocator. The one in glibc has an arena for each
// thread, and keeps what was freed there. Left alone, it holds several times as much as the store is using.

// An allocation has a mapping of its own from some size, and an arena keeps as much at its end. Each of dozens of arenas may do so, and have as
// large a hole besides. So that size is one part in mappedPart of the limit. At mostMapped, a block with the widest row is smaller.
const mappedPart, mostMapped = 4096, 2 << 20

// trimMalloc gives the free pages inside the arenas back to the system. It also stops glibc from raising its thresholds
// to the size of a memtable, after which each arena keeps twice that. A node with memory to spare never calls it.
func trimMalloc(limit int64) { C.trim(C.int(min(limit/mappedPart, mostMapped))) }
