package meta

import "github.com/quarrytide/tidemark/internal/base"

//msgp:ignore Window Oracle

// windowSize is how many timestamps one entry in the log makes available. That lasts half an
// hour at 150,000 a second. There are 2^36 windows, and each pin uses one, and each failover up to five.
const windowSize = 1 << 28

// FirstCeiling returns where a new cluster's timestamps begin, given a random number. A version that a client has read from
// another cluster then matches no row that was restored from there. It is below 2^48, which leaves 33 million windows
// before a timestamp is too long for a float64 to hold.
func FirstCeiling(random uint64) base.Timestamp {
	const least, most = 1 << 44, 1 << 48
	return base.Timestamp(least + random%(most-least))
}

// TermSkip returns how many timestamps a new leader passes over, given a random number. If the nodes are later put back
// from images of their folders, their timestamps then match no version that a client has read since the images were made.
func TermSkip(random uint64) base.Timestamp { return base.Timestamp(random % (4 * windowSize)) }

// LeadOf returns the [OpenPin.Lead] that would now give an instant. It is negative if the oracle has passed that.
func (c *Catalog) LeadOf(ts base.Timestamp) int {
	return int(ts/windowSize) - int(c.Ceiling/windowSize)
}

// Window is the timestamps strictly between two ceilings. Only the leader
// of the term that opened it may issue them, so no leader needs another's memory.
type Window struct {
	Term           uint64
	Floor, Ceiling base.Timestamp
}

// Window returns the last window that this replica has seen opened since it started.
func (m *Machine) Window() Window { return *m.window.Load() }

func (m *Machine) raiseCeiling(term uint64) {
	floor := m.Catalog.Ceiling
	m.Catalog.Ceiling += windowSize
	m.window.Store(&Window{Term: term, Floor: floor, Ceiling: m.Catalog.Ceiling})
	m.changed()
}

// Oracle issues rising timestamps for the leader of one term.
// The caller must confirm that it leads after a request arrives, and before answering it.
type Oracle struct {
	Term uint64
	last base.Timestamp
}

// Issue returns the first of n consecutive timestamps, or false if the ceiling must be raised first.
func (o *Oracle) Issue(w Window, n int) (base.Timestamp, bool) {
	first := max(o.last, w.Floor) + 1
	if w.Term != o.Term || first+base.Timestamp(n) > w.Ceiling {
		return 0, false
	}
	o.last = first + base.Timestamp(n) - 1
	return first, true
}
