package ration

import "time"

// So many hiccups, each soon after the last, are a disk's habit. That is remembered for a while.
const (
	habitHiccups, hiccupsApart = 3, 5 * time.Second
	habitMemory                = 2 * time.Minute
)

// hiccups notices a disk that pauses however little it is given. Slowing down does not help there. It has no clock.
type hiccups struct {
	count   int
	last    time.Time
	longest time.Duration // of those counted

	habit time.Duration
	since time.Time
}

// note takes a slow write that met no allowance, and reports whether it shows a habit.
func (h *hiccups) note(now time.Time, took time.Duration) bool {
	switch apart := now.Sub(h.last); {
	case apart < took: // it waited beside the last
	case apart > hiccupsApart:
		h.count, h.longest = 1, 0
	default:
		h.count++
	}
	if h.last, h.longest = now, max(h.longest, took); h.count < habitHiccups {
		return false
	}
	*h = hiccups{habit: h.longest, since: now}
	return true
}

// usual returns how long a write may take for no reason.
func (h *hiccups) usual(now time.Time) time.Duration {
	if now.Sub(h.since) > habitMemory {
		return 0
	}
	return h.habit
}
