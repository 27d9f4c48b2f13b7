package export

import "context"

// sliceBytes is the most that is rendered, decompressed or sent between two calls of
// [Service.pace]. It is also the uncompressed size of a frame.
const sliceBytes = 64 << 10

// work is something that exports spend a node's CPU, disk or network on.
type work uint8

const (
	rendering work = iota
	inspecting
	toPeer
	toClient
	workKinds
)

// pace accounts for one slice of work, and says whether to go on. All of an export's
// work passes through here, with no lock held, so this is where it can be slowed.
func (s *Service) pace(ctx context.Context, w work, bytes int) error {
	s.metrics.paced[w].Add(float64(bytes))
	return context.Cause(ctx)
}
