package control

import (
	"context"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/cluster/txn"
	"github.com/quarrytide/tidemark/internal/storage/ranges"
)

// namingTime is how long the answer to a load waits for ranges that are slow to hear of its end. Any one of them is enough for a recovery.
const namingTime = 2 * time.Second

// tellNaming tells the ranges of the loads that a command has finished, if any, that their tables have their names.
func (l *Leader) tellNaming(c *meta.Command) {
	var tables []base.TableID
	l.inspect(func(m *meta.Machine) { tables = m.Catalog.NamedBy(c) })
	if len(tables) == 0 || l.Book.Transport.Version() < 5 {
		return
	}
	var spans []base.Span
	for _, id := range tables {
		spans = append(spans, base.TableSpan(id))
	}
	ctx, cancel := context.WithTimeout(l.ctx, namingTime) // it goes on if the client hangs up
	defer cancel()
	if err := txn.Broadcast(ctx, l.inWaves(l.Cluster), spans, ranges.Command{Naming: ranges.NewNaming(l.now(), tables)}, nil); err != nil {
		l.Logger.Debug("some ranges have not heard that their load has finished", "error", err)
	}
}
