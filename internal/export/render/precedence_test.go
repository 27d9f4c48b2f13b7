package render

import (
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/quarrytide/tidemark/internal/rigs/must"
)

func TestSortsHoldBackMostLongRenderingsButNotAll(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := newPrecedence(2 * followingPart)
		first, second := p.lead(), p.lead()
		var begun atomic.Int32
		for range 10 {
			go func() {
				must.Get(p.follow(t.Context()))
				begun.Add(1)
			}()
		}
		first()
		synctest.Wait()
		must.Equal(t, "renderings during a sort", begun.Load(), 2)
		second()
		synctest.Wait()
		must.Equal(t, "renderings after the last", begun.Load(), 10)
	})
}
