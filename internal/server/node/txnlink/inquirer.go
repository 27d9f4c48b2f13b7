package txnlink

import (
	"context"
	"sync"
	"time"

	"github.com/quarrytide/tidemark/internal/cluster/control"
	"github.com/quarrytide/tidemark/internal/storage/ranges"
	"github.com/quarrytide/tidemark/internal/storage/replica"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
	"github.com/quarrytide/tidemark/internal/system/wait"
)

// A range's inquiries are at least inquireEvery apart, and timePerBlocker for each attempt that they name.
// So they take a bounded share of its leader's time, and of the meta leader's, however many holders it has.
const inquireEvery, timePerBlocker = time.Millisecond, 10 * time.Microsecond

// Inquirer asks the meta group about the transactions whose locks others are waiting for.
type Inquirer struct {
	life context.Context
	meta *control.Client
	// running has the replicas for which [Inquirer.inquire] is running. An entry changes only while its replica applies nothing.
	running sync.Map
}

// NewInquirer returns an inquirer that works until ctx ends.
func NewInquirer(ctx context.Context, meta *control.Client) *Inquirer {
	return &Inquirer{life: ctx, meta: meta}
}

// NoteWaiter is [replica.Config.Waiting].
func (q *Inquirer) NoteWaiter(r *replica.Replica) {
	if _, running := q.running.LoadOrStore(r, nil); !running {
		q.meta.Workers.Go(func() { q.inquire(r) })
	}
}

// inquire tells a range what the meta group knows of its blockers, until it has none.
func (q *Inquirer) inquire(r *replica.Replica) {
	life, done := q.life, make(chan struct{}, 1)
	for blockers := q.blockersIn(r); blockers != nil && life.Err() == nil; blockers = q.blockersIn(r) {
		next := time.Now().Add(max(inquireEvery, time.Duration(len(blockers))*timePerBlocker))
		if findings, err := q.meta.Inquire(life, blockers); err == nil {
			command := &ranges.Command{Key: r.Descriptor().Span.Start, Findings: findings}
			r.Preview(statemachine.Encode(nil, command), func([]byte, error) { wait.Signal(done) })
			select {
			case <-done:
			case <-life.Done():
			}
		}
		time.Sleep(time.Until(next))
	}
}

// blockersIn ends the replica's inquiries if it returns nil.
func (q *Inquirer) blockersIn(r *replica.Replica) (blockers []ranges.TxnID) {
	stopped := true
	r.Inspect(func(machine statemachine.Machine) {
		stopped = false
		if r.Leads() {
			blockers = machine.(*ranges.Range).Blockers()
		}
		if blockers == nil {
			q.running.Delete(r)
		}
	})
	if stopped {
		q.running.Delete(r)
	}
	return blockers
}
