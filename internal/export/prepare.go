package export

import (
	"cmp"
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/export/supply"
	"github.com/quarrytide/tidemark/internal/system/contain"
	"github.com/quarrytide/tidemark/internal/system/wait"
)

// Each measurement that exports are waiting for is led by one live node, which every node can tell from its view. That node asks the
// sections' homes, and reports the result to the meta group. Nobody hands over: any node gets the same result, and the first report stands.

// quietRounds is how often a measurement fails before that is logged.
const quietRounds = 8

// preparer has the measurements that a node leads.
type preparer struct {
	mu       sync.Mutex
	running  map[meta.PartsID]*preparing
	changed  chan struct{}                 // has a token if there is a new view
	nextView atomic.Pointer[chan struct{}] // is closed when there is one
	ended    sync.WaitGroup
}

// preparing is the making of one list of parts or, without an encoder, one measurement.
type preparing struct {
	meta.PartsID
	stop    context.CancelFunc
	exports []*meta.Export // that wait for it; guarded by the preparer's mu
	share   atomic.Int32
	window  atomic.Int32 // how many parts may be made at once
}

func (p *preparer) noteView() {
	wait.Signal(p.changed)
	close(*p.nextView.Swap(new(make(chan struct{}))))
}

// AwaitPrepared returns once the node's view no longer shows an export as preparing, or ctx has ended.
func (s *Service) AwaitPrepared(ctx context.Context, id meta.ExportID) {
	for {
		next := *s.preparer.nextView.Load()
		if v, err := s.source.View(); err != nil || v.Export(id) == nil || !v.Export(id).Preparing() {
			return
		}
		select {
		case <-next:
		case <-ctx.Done():
			return
		}
	}
}

// keepPreparing follows the views, and the nodes that come and go between them.
func (s *Service) keepPreparing(ctx context.Context) {
	for tick := time.Tick(sweepEvery); ; {
		select {
		case <-ctx.Done():
			return
		case <-s.preparer.changed:
		case <-tick:
		}
		if v, err := s.source.View(); err == nil {
			s.prepare(ctx, v)
		}
	}
}

// prepare starts the measurements that are this node's in a view, and stops all others.
func (s *Service) prepare(ctx context.Context, v *meta.View) {
	p := &s.preparer
	p.mu.Lock()
	defer p.mu.Unlock()
	mine, live := map[meta.PartsID]*preparing{}, s.source.LiveNodes()
	var encoding []*preparing
	room := listsWithRoom(v)
	for e := range v.Served {
		at, name := awaitedBy(e)
		if !e.Preparing() || at.Encoder != "" && !room[at] || supply.Choose(live, name).ID != s.source.Self() {
			continue
		}
		if mine[at] == nil {
			mine[at] = cmp.Or(p.running[at], &preparing{PartsID: at})
			mine[at].exports = nil
			if at.Encoder != "" {
				encoding = append(encoding, mine[at])
			}
		}
		mine[at].exports = append(mine[at].exports, e)
	}
	for _, m := range encoding {
		m.window.Store(int32(max(1, partsPerNode*len(meta.Exporters(live))/len(encoding))))
	}
	for at, m := range p.running {
		if mine[at] == nil {
			m.stop()
		}
	}
	for _, m := range mine {
		if m.stop == nil {
			s.start(ctx, m)
		}
	}
	p.running = mine
}

// awaitedBy returns the work that an export waits for if it is preparing, and the name that chooses its leader.
func awaitedBy(e *meta.Export) (_ meta.PartsID, name string) {
	if e.Unmeasured() {
		return meta.PartsID{TS: e.TS, Table: e.Table, Recipe: e.Recipe.ID}, string(e.Recipe.ID)
	}
	return e.PartsID(), cmp.Or(string(e.RecipeID()), e.TableName)
}

func (s *Service) start(ctx context.Context, m *preparing) {
	ctx, m.stop = context.WithCancel(ctx)
	work := s.measure
	if m.Encoder != "" {
		work = s.encode
	}
	s.preparer.ended.Go(func() {
		// It is stopped once no export waits. If one still does, that came after the report, and in place of those that the work began for.
		for s.persist(ctx, m, func(int) error { return work(ctx, m) }) == nil {
			if wait.For(ctx, 2*sweepEvery) != nil {
				return
			}
		}
	})
}

// persist calls attempt until it succeeds, or ctx ends.
func (s *Service) persist(ctx context.Context, m *preparing, attempt func(round int) error) error {
	for round := 0; ; round++ {
		err := contain.Call(func() error { return attempt(round) })
		s.logPanic(err)
		if err == nil || ctx.Err() != nil {
			return context.Cause(ctx)
		}
		s.metrics.Retries.Inc()
		if round == quietRounds {
			s.log.Warn("an export is waiting to be prepared", "snapshot_ts", m.TS, "error", err)
		}
		_ = wait.For(ctx, min(20*time.Millisecond<<min(round, quietRounds), time.Second)) // the next attempt sees that ctx has ended
	}
}

// noteDone leaves the last percent for reporting the result.
func (m *preparing) noteDone(steps, of int) {
	m.share.Store(int32(0.99 * meta.AllPrepared * float64(steps) / float64(of)))
}

// progress says how far each export has got whose measurement this node leads.
func (p *preparer) progress() (list []meta.Activity) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, m := range p.running {
		for i, share := 0, m.share.Load(); share > 0 && i < len(m.exports); i++ {
			list = append(list, meta.Activity{Export: m.exports[i].ID, Prepared: overall(m.exports[i], int(share))})
		}
	}
	return list
}

// overall turns a share of the work that an export waits for into one of all its work. Measuring takes about as long as encoding.
func overall(e *meta.Export, share int) int {
	switch {
	case e.Recipe == nil || e.Encoder == "":
		return share
	case e.Unmeasured():
		return (share + 1) / 2
	}
	return (meta.AllPrepared + share) / 2
}
