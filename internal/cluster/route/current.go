package route

import (
	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/storage/ranges"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
	"github.com/quarrytide/tidemark/internal/storage/store"
)

// ReadCurrent is [Router.ReadAt] for what [ranges.Range.Current] returns. The replica may be far behind.
func (r *Router) ReadCurrent(key base.Key, f func(segments []base.Extent, rows *ranges.Reading)) bool {
	rep := r.host.Holding(key)
	if rep == nil {
		return false
	}
	var now ranges.Instant
	var segments []base.Extent
	var view *store.View
	rep.InspectForScan(func(m statemachine.Machine) {
		now, segments = m.(*ranges.Range).Current()
		view = r.host.Store.View()
	})
	if view == nil {
		return false
	}
	defer view.Close()
	return now.Span.Contains(key) && view.Within(func(s statemachine.Scanner) { f(segments, now.Read(s, now.Span)) }) == nil
}
