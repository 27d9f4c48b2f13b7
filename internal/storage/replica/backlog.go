package replica

import "time"

// promptly is how soon a follower must apply what is committed, to be fit to lead.
const promptly = 500 * time.Millisecond

// backlog times how long a follower takes to apply what is committed.
// A count of entries would not show that: in a bulk load, a few hundred are half a minute's work.
type backlog struct {
	commit uint64 // as it was at since; zero if all was applied
	since  time.Duration
	slow   bool // the commit before that one took long
}

// long is called now and then, and reports whether writes would have to wait if this follower led.
func (b *backlog) long(commit, applied uint64, now time.Duration) bool {
	overdue := b.commit != 0 && now-b.since > promptly
	switch {
	case applied >= commit:
		*b = backlog{}
		return false
	case applied >= b.commit:
		*b = backlog{commit: commit, since: now, slow: overdue}
	}
	return b.slow || overdue
}
