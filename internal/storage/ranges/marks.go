package ranges

import (
	"slices"
	"sync"

	"github.com/quarrytide/tidemark/internal/base"
)

//msgp:vartuple Tenure Intent

// Tenure is one leader's time in one range. A [OnePhase] names one that had begun before its timestamp was asked for, and is stale in any other.
// So it is above every read that an earlier leader served, and a new leader needs none of their marks.
type Tenure struct {
	Range base.RangeID
	Term  uint64
}

// Intent is what a leader must know of a [OnePhase] before it proposes that.
type Intent struct {
	TS   base.Timestamp
	Span base.Span
}

// Intent returns nil unless the command must pass [Range.Admit].
func (c *Command) Intent() *Intent {
	if c.OnePhase == nil || len(c.OnePhase.Writes) == 0 {
		return nil
	}
	writes := c.OnePhase.Writes
	return &Intent{c.OnePhase.TS, base.Span{Start: writes[0].Key, End: writes[len(writes)-1].Key.Next()}}
}

// mostMarks is how many reads a leader tells apart. An earlier one counts as a read of the whole range.
const mostMarks = 128

// marks keeps one-phase writes from landing beneath the reads that a leader has served. It is safe for concurrent use.
type marks struct {
	mu       sync.Mutex
	floor    base.Timestamp // the highest of the reads that are no longer listed
	reads    []Query
	proposed []*Intent
}

// Admit reports false if a one-phase write must be answered [Stale], and not proposed. Otherwise call [Range.Release] once it
// has been applied or lost. Both may be called while a command is being applied.
func (r *Range) Admit(w *Intent) bool {
	m := &r.marks
	m.mu.Lock()
	defer m.mu.Unlock()
	if w.TS <= m.floor || slices.ContainsFunc(m.reads, func(q Query) bool { return w.isBeneath(&q) }) {
		return false
	}
	m.proposed = append(m.proposed, w)
	return true
}

// Release ends what [Range.Admit] began.
func (r *Range) Release(w *Intent) {
	m := &r.marks
	m.mu.Lock()
	defer m.mu.Unlock()
	i := slices.Index(m.proposed, w) // the oldest tend to go first
	copy(m.proposed[1:], m.proposed[:i])
	m.proposed[0], m.proposed = nil, m.proposed[1:]
}

func (w *Intent) isBeneath(q *Query) bool { return w.TS <= q.TS && q.touches(w.Span) }

func (m *marks) add(q Query) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.reads = append(m.reads, q)
	if len(m.reads) > mostMarks {
		m.floor = max(m.floor, m.reads[0].TS)
		m.reads[0], m.reads = Query{}, m.reads[1:]
	}
}

// blur frees the list of reads.
func (m *marks) blur() {
	m.mu.Lock()
	defer m.mu.Unlock()
	for i := range m.reads {
		m.floor = max(m.floor, m.reads[i].TS)
	}
	m.reads = nil
}

// beneath returns where the writes that are on their way into the log could change a query's answer.
func (m *marks) beneath(q *Query) (spans []base.Span) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, w := range m.proposed {
		if w.isBeneath(q) {
			spans = append(spans, w.Span)
		}
	}
	return spans
}
