package control

import "time"

// unattendedAfter is how long a leader may go without any heartbeat, even its own node's, before it counts itself absent.
const unattendedAfter = time.Second

// presence is a clock that runs only while the leader is taking heartbeats. Silence and idleness are measured on it,
// so that a leader that was paused, or could not answer, does not blame others for what it did not hear.
type presence struct {
	last   time.Time // of the latest heartbeat, or of the term's beginning
	absent time.Duration
}

func (p *presence) now() time.Time {
	now := time.Now()
	if limit := p.last.Add(unattendedAfter); !p.last.IsZero() && now.After(limit) {
		now = limit
	}
	return now.Add(-p.absent)
}

// attend notes a heartbeat.
func (p *presence) attend() {
	now := time.Now()
	if !p.last.IsZero() {
		p.absent += max(now.Sub(p.last)-unattendedAfter, 0)
	}
	p.last = now
}
