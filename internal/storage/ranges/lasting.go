package ranges

import (
	"slices"
	"time"
)

// A log of disk format 3 has transactions with an id and no date, whose outcomes were kept for longer, in lasting epochs.
// This file keeps them so when such a log is replayed, and drops them in the end. No command that is proposed now is undated.

// A lasting epoch goes on for lastingEpochs ordinary ones, a day, unless it gets lastingCount outcomes first.
const (
	lastingEpochs = Epoch(24 * time.Hour / epochLength)
	lastingCount  = 250_000
	lastingMark   = Epoch(1) << 31 // keeps the two kinds apart in the store
)

// countLasting returns the epoch for one more undated outcome. Each is numbered by the ordinary epoch in which it began.
func (r *Range) countLasting() Epoch {
	s, now := &r.state, r.epoch()|lastingMark
	if last := len(s.Lasting) - 1; last < 0 || s.Lasting[last]+lastingEpochs <= now || s.Lasting[last] < now && s.LastingCount >= lastingCount {
		s.Lasting, s.LastingCount = append(slices.Clip(s.Lasting), now), 0
	}
	s.LastingCount++
	return s.Lasting[len(s.Lasting)-1]
}

func (r *Range) dropLasting() {
	for now := r.epoch() | lastingMark; len(r.state.Lasting) > 0; r.state.Lasting = r.state.Lasting[1:] {
		l := r.state.Lasting
		dayOld, outnumbered := l[0]+2*lastingEpochs <= now, len(l) > 2 && l[1]+1 < now
		if !dayOld && !outnumbered {
			return
		}
		r.drop(l[0].prefix())
	}
}
