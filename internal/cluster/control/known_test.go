package control

import (
	"math"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quarrytide/tidemark/internal/rigs/known"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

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
