package node

import (
	"context"
	"sync"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/control"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/cluster/txn"
	"github.com/quarrytide/tidemark/internal/storage/ranges"
	"github.com/quarrytide/tidemark/internal/storage/replica"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
	"github.com/quarrytide/tidemark/internal/system/wait"
)

// Catalog implements [txn.Cluster].
func (m *member) Catalog() meta.CatalogVersion { return m.node.directory.Last().Version }

// AskVerdict implements [txn.Cluster].
func (m *member) AskVerdict(ctx context.Context, request meta.VerdictRequest) (meta.VerdictReply, bool, error) {
	began := time.Now()
	verdict, repeated, err := m.node.meta.AskVerdict(ctx, request)
	if request.Commit {
		if err == nil && verdict.TS == 0 {
			_ = m.node.directory.CatchUpTo(ctx, m.node.meta.Revoked()) // without that, the next attempt is aborted too
		}
		m.steps.decide.Observe(time.Since(began).Seconds())
	}
	return verdict, repeated, err
}

// Finish implements [txn.Cluster].
func (m *member) Finish(commits []ranges.TxnID) { go m.node.meta.Finish(m.node.life, commits) }

// Arbitrate implements [txn.Cluster].
func (m *member) Arbitrate(ctx context.Context, id ranges.TxnID, ts base.Timestamp) (base.Timestamp, error) {
	verdict := &meta.Verdict{Coordinator: id.Coordinator, Serial: id.Serial, TS: ts, Began: id.Began}
	resp, err := m.node.catalog.Ask(ctx, &control.Request{Command: &meta.Command{Verdict: verdict}})
	if base.CodeOf(err) == base.NotFound {
		return 0, txn.ErrForgotten
	}
	return resp.Result.TS, err
}

// A range's inquiries are at least inquireEvery apart, and timePerRival for each attempt that they name.
// So they take a bounded share of its leader's time, and of the meta leader's, however many holders it has.
const inquireEvery, timePerRival = time.Millisecond, 10 * time.Microsecond

// inquirers has the replicas for which [member.inquire] is running. An entry changes only while its replica applies nothing.
type inquirers struct{ sync.Map }

// noteWaiter is [replica.Config.Waiting].
func (m *member) noteWaiter(r *replica.Replica) {
	if _, running := m.inquirers.LoadOrStore(r, nil); !running {
		m.node.meta.Crew.Go(func() { m.inquire(r) })
	}
}

// inquire tells a range what the meta group knows of its rivals, until it has none.
func (m *member) inquire(r *replica.Replica) {
	life, done := m.node.life, make(chan struct{}, 1)
	for rivals := m.rivalsIn(r); rivals != nil && life.Err() == nil; rivals = m.rivalsIn(r) {
		next := time.Now().Add(max(inquireEvery, time.Duration(len(rivals))*timePerRival))
		if findings, err := m.node.meta.Inquire(life, rivals); err == nil {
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

// rivalsIn ends the replica's inquiries if it returns nil.
func (m *member) rivalsIn(r *replica.Replica) (rivals []ranges.TxnID) {
	stopped := true
	r.Inspect(func(machine statemachine.Machine) {
		if stopped = false; r.Leads() {
			rivals = machine.(*ranges.Range).Rivals()
		}
		if rivals == nil {
			m.inquirers.Delete(r)
		}
	})
	if stopped {
		m.inquirers.Delete(r)
	}
	return rivals
}
