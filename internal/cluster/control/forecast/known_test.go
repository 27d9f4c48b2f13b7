package forecast

import (
	"math"
	"slices"
	"testing"

	"github.com/quarrytide/tidemark/internal/rigs/known"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

func TestAdmittedDownloadsFinishThoughThePaceFalls(t *testing.T) {
	f, newcomer := Forecast{Capacity: 1}, Download{100, 1200, unlimited}
	for f.WaitFor(newcomer) == 0 {
		f = f.with(newcomer)
	}
	expired := func() int {
		return len(slices.DeleteFunc(f.Finishes(), func(finish float64) bool { return !math.IsInf(finish, 1) }))
	}
	must.Equal(t, "downloads that expire at a steady pace", expired(), 0)
	f.Capacity /= 2
	known.Bug(t, "admitted-exports-expire", func() error {
		if n := expired(); n > 0 {
			return known.Broken("at half the pace, %d of %d admitted downloads expire", n, len(f.Downloads))
		}
		return nil
	})
}
