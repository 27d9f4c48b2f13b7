package node

import (
	"testing"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/transport"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

func TestHearsayKeepsTheLatestGapsOnce(t *testing.T) {
	peer := transport.Identity{Node: 2, Gaps: [][2]uint64{{1, 5}}, Hearsay: []base.Gap{{Node: 3, Before: 2, After: 9}}}
	gaps := withGaps(withGaps(nil, peer), peer)
	must.Equal(t, "the gaps", gaps, []base.Gap{peer.Hearsay[0], {Node: 2, Before: 1, After: 5}})
	for start := range uint64(keptHearsay - 1) {
		gaps = withGaps(gaps, transport.Identity{Node: 4, Gaps: [][2]uint64{{10 + start, 11 + start}}})
	}
	must.Equal(t, "the oldest that is kept", gaps[keptHearsay-1:], peer.Hearsay)
}
