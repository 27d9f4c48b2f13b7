package ranges

import (
	"math"

	"github.com/quarrytide/tidemark/internal/base"
)

// Current returns the range as it stands, which needs no pin, and its segments. That is no instant of the table, since other ranges may be ahead or behind.
func (r *Range) Current() (Instant, []base.Extent) {
	in := Instant{Range: r.state.Descriptor.ID, Span: r.span(), ts: math.MaxUint64, followers: r.followers}
	segments := make([]base.Extent, len(r.state.Segments))
	for i := range segments {
		segments[i] = extentOf(r.state.Segments, i, in.Span.End)
	}
	return in, segments
}
