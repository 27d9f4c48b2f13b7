package admission

import (
	"context"
	"sync"

	"golang.org/x/sync/semaphore"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/system/memory"
)

// ReadGate is a [Gate] of which one table may have three quarters. A table's other reads wait in a line
// of their own, so however long its reads take, those of other tables find room.
type ReadGate struct {
	all Gate

	mu     sync.Mutex
	tables map[base.TableID]*tableGate
}

type tableGate struct {
	Gate
	reads int // that are behind it or waiting; guarded by the ReadGate's mu
}

// NewReadGate returns a gate with no reads behind it.
func NewReadGate(scale memory.Scale) *ReadGate {
	return &ReadGate{all: NewGate(scale), tables: map[base.TableID]*tableGate{}}
}

// Enter is [Gate.Enter] for a read of a table.
func (g *ReadGate) Enter(ctx context.Context, table base.TableID, weight int64) (leave func(), _ error) {
	if Light(weight) {
		return func() {}, nil
	}
	ctx, cancel := context.WithTimeout(ctx, MaxTurnWait)
	defer cancel()
	own := g.join(table)
	leaveOwn, err := own.Enter(ctx, weight)
	if err != nil {
		g.part(table)
		return nil, err
	}
	leaveAll, err := g.all.Enter(ctx, weight)
	if err != nil {
		leaveOwn()
		g.part(table)
		return nil, err
	}
	return func() { leaveAll(); leaveOwn(); g.part(table) }, nil
}

func (g *ReadGate) join(table base.TableID) Gate {
	g.mu.Lock()
	defer g.mu.Unlock()
	own := g.tables[table]
	if own == nil {
		size := g.all.size * 3 / 4
		own = &tableGate{Gate: Gate{semaphore.NewWeighted(size), size}}
		g.tables[table] = own
	}
	own.reads++
	return own.Gate
}

func (g *ReadGate) part(table base.TableID) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.tables[table].reads--
	if g.tables[table].reads == 0 {
		delete(g.tables, table)
	}
}
