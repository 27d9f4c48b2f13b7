package heartbeat

import (
	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/control"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/storage/replica"
)

// mapNews works out what the meta leader's range map has yet to learn from this node. It belongs to the loop of heartbeats.
type mapNews struct {
	// briefed has only what the leader has sent. The map that routes requests also learns from the ranges themselves.
	briefed meta.RangeMap
	waiting []meta.Range
}

// page returns the next news to send, given a new survey or nil. Whatever the leader loses is news again in the next survey.
func (m *mapNews) page(s *control.Survey) []meta.Range {
	if s != nil {
		m.waiting = m.briefed.NewsIn(s.Ranges)
	}
	return meta.FirstPage(m.waiting, control.MapPage)
}

// answered takes in the answer to a heartbeat, and reports whether more news is waiting.
func (m *mapNews) answered(hb *control.Heartbeat, b *control.Briefing) bool {
	for _, r := range b.Ranges {
		if r.Descriptor.ID != base.MetaRange {
			m.briefed.Update(r)
		}
	}
	m.waiting = m.waiting[len(hb.News):]
	return len(m.waiting) > 0
}

// tell keeps [replica.Replica.Mapped] up to date.
func (m *mapNews) tell(replicas []*replica.Replica) {
	for _, r := range replicas {
		if d := r.Descriptor(); r.Mapped.Load() < d.Generation {
			entry, _ := m.briefed.Find(d.Span.Start)
			r.Mapped.Store(entry.Descriptor.Generation)
		}
	}
}
