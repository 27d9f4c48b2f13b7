package export

import (
	"context"
	"sync/atomic"
)

// tabBytes of cache traffic take about as long as rendering a block.
const tabBytes = 256 << 10

// tabs hold work that has not been paced yet, by kind.
type tabs [workKinds]atomic.Int64

// paceLater is [Service.pace] for work that is done for everyone, in bits that take
// far less time than waiting for a turn does. Whoever fills the tab waits for all of it.
func (s *Service) paceLater(ctx context.Context, w work, bytes int) error {
	if s.tabs[w].Add(int64(bytes)) < tabBytes {
		return context.Cause(ctx)
	}
	return s.pace(ctx, w, int(s.tabs[w].Swap(0)))
}
