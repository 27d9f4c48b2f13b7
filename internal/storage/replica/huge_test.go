package replica

import (
	"fmt"
	"strings"
	"sync"
	"testing"

	"github.com/quarrytide/tidemark/internal/rigs/must"
)

func TestShortEntriesThatRewriteLongRowsDoNotFillTheBuffer(t *testing.T) {
	withLogOf(t, 64<<20, 1, 1, func(t *testing.T, r *rig) {
		const rows, rowBytes = 12, 1 << 20
		leader := r.leader("k", 1)
		for i := range rows {
			r.check(propose(leader, fmt.Sprintf("k%d %s", i, strings.Repeat("x", rowBytes))))
		}
		var most int
		var applied sync.WaitGroup
		applied.Add(rows)
		r.check(leader.withGroup(func(*group) { // so that they share a round
			for i := range rows {
				leader.Propose(fmt.Appendf(nil, "k%d y", i), false, func([]byte, error) {
					most = max(most, leader.buffer.Bytes())
					applied.Done()
				})
			}
		}))
		applied.Wait()
		must.Equal(t, "the buffer stayed small", most < hugeBufferBytes+2*rowBytes, true)
		must.Equal(t, "the last row's length", len(value(leader, "k11")), rowBytes+1)
	})
}
