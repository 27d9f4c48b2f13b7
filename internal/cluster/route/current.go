package route

import (
	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/storage/ranges"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
	"github.com/quarrytide/tidemark/internal/storage/store"
)

// ReadCurrent calls f with the segments and the rows, as they now stand, of this node's replica of a span's first key. It reports false if it cannot.
// A follower, unless it is nil, is told of just those writes to the span that the rows lack. Without one they may lack the last few seconds' writes.
func (r *Router) ReadCurrent(span base.Span, follower ranges.Follower, f func(segments []base.Extent, rows *ranges.Reading)) bool {
	rep := r.host.Holding(span.Start)
	if rep == nil {
		return false
	}
	var now ranges.Instant
	var segments []base.Extent
	var view *store.View
	inspect := rep.InspectForScan
	if follower != nil {
		inspect = rep.InspectSaved
	}
	inspect(func(m statemachine.Machine) {
		if follower != nil {
			m.(*ranges.Range).Follow(span, follower)
		}
		now, segments = m.(*ranges.Range).Current()
		view = r.host.Store.View()
	})
	if view == nil {
		return false
	}
	defer view.Close()
	return now.Span.Contains(span.Start) && view.Within(func(s statemachine.Scanner) { f(segments, now.Read(s, now.Span)) }) == nil
}
