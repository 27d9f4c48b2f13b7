package export

import (
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
)

// A link that drops silently leaves its downloads blocked in a write, until the kernel gives up many minutes later. They look just
// like downloads whose clients have paused, which may last until the idle limit. So they are broken off only when their room is needed.

var errDisplaced = base.Errorf(base.Unavailable, "the client took no bytes, and another download needed the room")

// BreakOffStalled ends the download whose client has taken no bytes for longest, of those that may accepts. It reports whether there was one, and does not wait for it.
func (s *Service) BreakOffStalled(may func(e *meta.Export, stalled time.Duration) bool) bool {
	for {
		var chosen *download
		var longest time.Duration
		for key := range s.downloads.Range {
			d := key.(*download)
			if since := d.stalledSince.Load(); since != nil && time.Since(*since) > longest && may(&d.file.export, time.Since(*since)) {
				chosen, longest = d, time.Since(*since)
			}
		}
		if chosen == nil {
			return false
		}
		if _, first := s.downloads.LoadAndDelete(chosen); first {
			chosen.watch.cancel(errDisplaced)
			return true
		}
	}
}
