package route

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
)

// serving has when each node last answered one of this node's reads. In a large cluster some share a place, which only spaces out the search beyond one that has hung.
type serving [256]atomic.Pointer[time.Time]

func (s *serving) of(node base.NodeID) *atomic.Pointer[time.Time] { return &s[int(node)%len(s)] }

func (s *serving) note(node base.NodeID) { s.of(node).Store(new(time.Now())) }

func (s *serving) lately(node base.NodeID) bool {
	last := s.of(node).Load()
	return last != nil && time.Since(*last) < readTime/2
}

// awaitsBusyLeader reports whether a read is open at its range's leader, which is only busy.
// If each such read asked the other replicas as often as in a failover, a leader that is behind would load the followers whose answers it needs.
func (r *Router) awaitsBusyLeader(c *call, open []base.NodeID) bool {
	entry, _ := r.Map.Find(c.Key)
	return c.method() == MethodRead && slices.Contains(open, entry.Leader) && r.serving.lately(entry.Leader)
}
