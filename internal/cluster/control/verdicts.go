package control

import (
	"context"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/cluster/txn"
	"github.com/quarrytide/tidemark/internal/system/wait"
)

const (
	// A sweep wakes every range, so there is one only when a verdict is sweepAfter old. It leaves those that are younger than keepVerdicts.
	sweepAfter, keepVerdicts = 15 * time.Minute, 5 * time.Minute
	sweepEvery, sweepTime    = time.Minute, 10 * time.Second
	// A term's first sweep is tried soon, since leaders may change more often than sweepEvery.
	firstSweep = time.Second
)

func (l *Leader) sweepLoop() {
	for pause := firstSweep; wait.For(l.ctx, pause) == nil; pause = min(2*pause, sweepEvery) {
		l.sweepVerdicts()
	}
}

// sweepVerdicts has the meta group forget its old verdicts, if every range says that it will never need them.
func (l *Leader) sweepVerdicts() {
	now := l.now()
	var oldest base.Time
	var spans []base.Span
	l.inspect(func(m *meta.Machine) {
		oldest = m.Verdicts.Oldest
		for _, t := range m.Catalog.Stored() {
			spans = append(spans, base.TableSpan(t.ID))
		}
	})
	l.mu.Lock()
	someDown := len(l.outages.Ranges) > 0
	l.mu.Unlock()
	if oldest == 0 || now.Sub(oldest) < sweepAfter || someDown {
		return
	}
	ctx, cancel := context.WithTimeout(l.ctx, sweepTime)
	defer cancel()
	horizon := now.Add(-keepVerdicts)
	if txn.Sweep(ctx, l.inWaves(l.Cluster), spans, horizon) != nil {
		return
	}
	if _, err := l.propose(l.ctx, &meta.Command{ForgetVerdicts: horizon}); err == nil { // otherwise the next leader does it
		l.Logger.Info("forgot the verdicts that no range needs")
	}
}
