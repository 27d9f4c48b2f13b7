package ranges

import (
	"testing"
	"unsafe"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/rigs/known"
)

// A node's memory limit bounds only its number of replicas, and a range that may not split goes on growing.
func TestARangesIndexKeepsToTheMemoryThatAReplicaIsAllowed(t *testing.T) {
	t.Parallel()
	const allowed = 512 << 20 / 12_500 // the least limit, and the replicas that such a node may have
	r := newSmallRig(t)
	for id := range 10_000 {
		r.write(base.Timestamp(1+id), put(id, 1))
	}
	known.Bug(t, "indexes-pass-memory-limit", func() error {
		if bytes := len(r.state.Segments) * int(unsafe.Sizeof(Segment{})); bytes > allowed {
			return known.Broken("%d segments take %d bytes, of the %d that a replica can have", len(r.state.Segments), bytes, allowed)
		}
		return nil
	})
}
