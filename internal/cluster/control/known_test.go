package control

import (
	"context"
	"math"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/rigs/known"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/storage/ranges"
	"github.com/quarrytide/tidemark/internal/storage/txn"
)

// Its machine has restarted too, so the wall clock is all that it has.
func TestALoneNodesWrongClockHidesNoOutage(t *testing.T) {
	const logged, outage = time.Hour, 8 * time.Hour
	c := clock{offset: base.Time(logged)}
	for _, when := range []time.Duration{time.Millisecond, 2 * time.Millisecond} {
		// Its wall clock has lost all but a minute of the outage.
		c.hear(1, Reckoning{base.Time(logged + time.Minute + when), false}, when, []meta.Node{{ID: 1}}, 1)
	}
	must.Equal(t, "the clock is set", c.settled, true)
	known.Bug(t, "clock-behind-revives-lease", func() error {
		if counted := time.Duration(c.at(0)) - logged; counted < outage && c.doubt == nil {
			return known.Broken("an outage of %v counts as %v against leases", outage, counted)
		}
		return nil
	})
}

// The partner has moved from node 3 to storage node 2, which is then cut off, and answers it 503.
func TestAnExportIsNotIdleWhileItsPartnerAsksANewNodeInVain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newIdleRig()
		must.Equal(t, "it ends while in use", r.endsWithin(2*time.Second, one, two, threeInUse), false)
		known.Bug(t, "idle-while-503", func() error {
			if r.endsWithin(time.Hour, one, three) {
				return known.Broken("the export ends as idle")
			}
			return nil
		})
	})
}

func TestAdmittedDownloadsFinishThoughThePaceFalls(t *testing.T) {
	f, newcomer := forecast{capacity: 1}, download{100, 1200, unlimited}
	for f.waitFor(newcomer) == 0 {
		f = f.with(newcomer)
	}
	expired := func() int {
		return len(slices.DeleteFunc(f.finishes(), func(finish float64) bool { return !math.IsInf(finish, 1) }))
	}
	must.Equal(t, "downloads that expire at a steady pace", expired(), 0)
	f.capacity /= 2
	known.Bug(t, "admitted-exports-expire", func() error {
		if n := expired(); n > 0 {
			return known.Broken("at half the pace, %d of %d admitted downloads expire", n, len(f.downloads))
		}
		return nil
	})
}

// stuckRanges never answer for the first table. The first attempt to reach it gives its context to tried.
type stuckRanges struct {
	*willingRanges
	tried chan context.Context
}

func (c stuckRanges) Send(ctx context.Context, patience time.Duration, commands ...ranges.Command) []txn.Reply {
	if commands[0].Key.Table() != 1 {
		return c.willingRanges.Send(ctx, patience, commands...)
	}
	select {
	case c.tried <- ctx:
	default:
	}
	<-ctx.Done()
	return slices.Repeat([]txn.Reply{{Err: ctx.Err()}}, len(commands))
}

func TestAStuckRangeHoldsUpNoExportOfAnotherTable(t *testing.T) {
	t.Parallel()
	r := newLeaderRig(t)
	tables := stuckRanges{r.tables, make(chan context.Context, 1)}
	r.Cluster = tables
	r.addTable("stuck", 1)
	r.addTable("live", 1)
	r.startPinning()
	var asking sync.WaitGroup
	asking.Go(func() { _, _ = r.claim(r.ctx, exportOf("a", "stuck", "")) })
	t.Cleanup(asking.Wait)
	attempt := <-tables.tried
	known.Bug(t, "dead-range-holds-up-exports", func() error {
		must.Equal(t, "the other table's export", codeOf(r.ask(exportOf("b", "live", ""))), "")
		if attempt.Err() != nil {
			return known.Broken("it waited until the attempt on the stuck table had run out")
		}
		return nil
	})
}
