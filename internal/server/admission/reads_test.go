package admission

import (
	"sync"
	"testing"
	"testing/synctest"

	"github.com/quarrytide/tidemark/internal/format/schema"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/system/memory"
)

func TestOneTablesStuckReadsLeaveRoomForAnothers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g, answered := NewReadGate(memory.Scale{}), make(chan struct{})
		var stuck sync.WaitGroup
		for range 100 {
			stuck.Go(func() {
				if leave, err := g.Enter(t.Context(), 1, schema.MaxRowBytes); err == nil {
					<-answered
					leave()
				}
			})
		}
		synctest.Wait()
		must.Get(g.Enter(t.Context(), 2, schema.MaxRowBytes))()
		_, err := g.Enter(t.Context(), 1, schema.MaxRowBytes)
		must.Equal(t, "one more of the stuck table", err, error(errTooMuchWeight))
		close(answered)
		stuck.Wait()
		must.Equal(t, "tables that are remembered", len(g.tables), 0)
	})
}
