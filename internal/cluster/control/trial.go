package control

import (
	"context"
	"sync"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/route"
)

// Heartbeats say only that a store has a bad block somewhere. So before a node is given up that would leave
// a range to damaged voters alone, the range's leader proves that it can read all of its records from those.

// proof is how it is shown that a range's other voters have all of its records.
type proof bool

const (
	// byHeartbeats needs a trial only if they all say that they are damaged. It suits a store that is of no more use anyway.
	byHeartbeats proof = false
	// byReading always needs one, since a node counts as sound until something has read its bad block.
	byReading proof = true
)

// restAfterTrial follows a failure, and lets the trials for another node have their turn.
const restAfterTrial = 2 * time.Second

// trial is a question about one range.
type trial struct {
	without    base.NodeID
	id         base.RangeID
	generation uint32
	voters     int // that are working, without that node
}

// trials runs them one at a time, and remembers those that have passed.
type trials struct {
	try func(ctx context.Context, d base.Descriptor, without base.NodeID) error

	mu      sync.Mutex
	running bool
	passed  map[trial]bool
	restAt  map[base.NodeID]time.Time
}

func newTrials(router *route.Router) *trials {
	return &trials{
		passed: map[trial]bool{}, restAt: map[base.NodeID]time.Time{},
		try: func(ctx context.Context, d base.Descriptor, without base.NodeID) error {
			_, err := router.ChangeMembers(ctx, d, route.Members{CopyWithout: &without})
			return err
		},
	}
}

func (t *trials) hasPassed(question trial) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.passed[question]
}

// startTrials begins some trials for one node in the background, unless others are under way. They stop at the first failure.
func (l *Leader) startTrials(node base.NodeID, wanted map[trial]base.Descriptor) {
	t := l.trials
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.running || time.Now().Before(t.restAt[node]) {
		return
	}
	t.running = true
	go func() {
		var err error
		for question, d := range wanted {
			if err = t.try(l.ctx, d, node); err != nil {
				l.Logger.Warn("a trial copy of a range has failed, so a node cannot be spared yet", "range", d.ID, "without", node, "error", err)
				break
			}
			t.mu.Lock()
			t.passed[question] = true
			t.mu.Unlock()
		}
		t.mu.Lock()
		defer t.mu.Unlock()
		t.running = false
		if err != nil {
			t.restAt[node] = time.Now().Add(restAfterTrial)
		}
	}()
}
