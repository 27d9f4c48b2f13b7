package control

import (
	"math"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/rigs/known"
	"github.com/quarrytide/tidemark/internal/rigs/must"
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

// Node 2 missed an outage that the cluster's time has left out. It returns as node 1 restarts at once, with its clock ahead.
func TestANodeThatMissedADoubtedOutageCostsNoLaterLeaseThatTime(t *testing.T) {
	standing := &meta.Doubt{By: time.Hour, Absent: []base.NodeID{2}}
	c := settledBy(standing, Reckoning{Time: base.Time(3 * time.Hour)}, Reckoning{Time: base.Time(time.Hour)})
	known.Bug(t, "second-doubt-ends-new-lease", func() error {
		if leap := time.Duration(c.at(0)); leap > agreement {
			return known.Broken("the cluster's time leaps by %v, for the leases that began since too", leap)
		}
		return nil
	})
}
