package admission

import "time"

// seniorsKept is the least number of unfinished transactions whose ages a node remembers.
const seniorsKept = 1 << 16

// seniority keeps the times at which transactions first came, if they left with no outcome.
// If each repeat began as the youngest, a client with less patience than a queue takes would never be served.
type seniority struct{ newer, older map[uint64]time.Duration }

// take returns when an earlier duplicate of a transaction came, or else when this one did. It forgets the earlier duplicate,
// so that transactions which only look alike cannot pass an age on for ever.
func (s *seniority) take(id uint64, came time.Duration) time.Duration {
	for _, times := range [...]map[uint64]time.Duration{s.newer, s.older} {
		if earlier, ok := times[id]; ok {
			came = min(came, earlier)
			delete(times, id)
		}
	}
	return came
}

// keep notes when a duplicate came, unless an earlier duplicate is known.
func (s *seniority) keep(id uint64, came time.Duration) {
	came = s.take(id, came)
	if s.newer == nil || len(s.newer) >= seniorsKept {
		s.newer, s.older = map[uint64]time.Duration{}, s.newer
	}
	s.newer[id] = came
}
