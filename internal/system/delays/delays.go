// Package delays logs which steps of live requests have been slow, and at which nodes and ranges.
// A histogram shows that the tail has grown, and this says where to look.
package delays

import (
	"cmp"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
)

const (
	// Long is the least that counts as a delay.
	Long = 200 * time.Millisecond
	// period is the time that one line of the log covers.
	period = 5 * time.Second
)

// Step is something that a request waits for.
type Step string

// The steps that a coordinator waits for.
const (
	Transaction Step = "transaction" // all of them
	Admission   Step = "admission"   // room at a leader
	Prepare     Step = "prepare"     // a leader's answer to its first command
	Decide      Step = "decide"      // the meta group's verdict
	Show        Step = "show"        // its turn among the writes to the same rows
)

// The steps that a leader waits for.
const (
	Round Step = "round" // from a proposal until it has been applied
	Apply Step = "apply" // the part of that after the commit
	Sync  Step = "sync"  // one write to its log
)

// Log gathers delays, and writes a line for each period that had any. It is safe for concurrent use. A nil one does nothing.
type Log struct {
	logger *slog.Logger

	mu    sync.Mutex
	steps map[Step]*tally // nil unless a line is due
}

type tally struct {
	count   int
	longest time.Duration
	nodes   map[base.NodeID]int
	ranges  map[base.RangeID]int
}

// New returns a log that has seen no delay.
func New(logger *slog.Logger) *Log { return &Log{logger: logger} }

// Note takes in how long a step took. The node and the range that it waited for may be zero.
func (l *Log) Note(step Step, took time.Duration, node base.NodeID, of base.RangeID) {
	if l == nil || took < Long {
		return
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.steps == nil {
		l.steps = map[Step]*tally{}
		time.AfterFunc(period, l.write)
	}
	t := l.steps[step]
	if t == nil {
		t = &tally{nodes: map[base.NodeID]int{}, ranges: map[base.RangeID]int{}}
		l.steps[step] = t
	}
	t.count, t.longest = t.count+1, max(t.longest, took)
	t.nodes[node]++
	t.ranges[of]++
}

func (l *Log) write() {
	l.mu.Lock()
	steps := l.steps
	l.steps = nil
	l.mu.Unlock()
	var groups []any
	for _, step := range slices.Sorted(maps.Keys(steps)) {
		t := steps[step]
		figures := []any{"count", t.count, "longest_ms", t.longest.Milliseconds()}
		groups = append(groups, slog.Group(string(step), slices.Concat(figures, commonest("node", t.nodes), commonest("range", t.ranges))...))
	}
	l.logger.Info("requests were delayed", groups...)
}

// commonest returns the attributes that name the place with the most delays, if any is known.
func commonest[ID base.NodeID | base.RangeID](name string, counts map[ID]int) []any {
	delete(counts, 0)
	if len(counts) == 0 {
		return nil
	}
	most := slices.MaxFunc(slices.Sorted(maps.Keys(counts)), func(a, b ID) int { return cmp.Compare(counts[a], counts[b]) })
	return []any{name, most, "at_" + name, counts[most]}
}
