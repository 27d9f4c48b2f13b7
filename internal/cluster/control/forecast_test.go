package control

import (
	"math"
	"math/rand/v2"
	"testing"

	"github.com/quarrytide/tidemark/internal/rigs/must"
)

var unlimited = math.Inf(1)

func TestDownloadsShareWhatSlowLinksLeave(t *testing.T) {
	f := forecast{100, []download{{bytes: 400, lease: 99, most: 10}, {450, 99, unlimited}, {1350, 99, unlimited}, {500, 20, 0}}}
	must.Equal(t, "the finishes", f.finishes(), []float64{40, 10, 20, unlimited})
}

func TestHowLongANewcomerWaits(t *testing.T) {
	for name, c := range map[string]struct {
		admitted []download
		newcomer download
		want     float64
	}{
		"all finish":                     {[]download{{1000, 30, unlimited}}, download{1000, 30, unlimited}, 0},
		"it would make one expire":       {[]download{{1000, 15, unlimited}}, download{1000, 30, unlimited}, 10},
		"it would leave one no slack":    {[]download{{1000, 28, unlimited}}, download{1000, 30, unlimited}, 10},
		"it is too small to matter":      {[]download{{1000, 10.2, unlimited}}, download{1, 30, unlimited}, 0},
		"that one expires anyway":        {[]download{{1000, 5, unlimited}}, download{1000, 30, unlimited}, 0},
		"that one is held by its link":   {[]download{{100, 10.2, 10}}, download{1000, 30, unlimited}, 0},
		"it would itself expire":         {[]download{{1000, 99, unlimited}}, download{1000, 15, unlimited}, 10},
		"it would itself have no slack":  {[]download{{1000, 99, unlimited}}, download{1000, 28, unlimited}, 10},
		"it would expire even alone":     {[]download{{1000, 99, unlimited}}, download{1000, 5, unlimited}, 0},
		"one of two has to finish first": {[]download{{500, 99, unlimited}, {1500, 41, unlimited}}, download{3000, 99, unlimited}, 10},
	} {
		must.Equal(t, name, forecast{100, c.admitted}.waitFor(c.newcomer), c.want)
	}
}

// Forty partners ask a cluster that can send twelve copies in a lease, and each comes back when it is told to.
func TestEveryAdmittedDownloadFinishes(t *testing.T) {
	const bytes, lease, partners = 100, 1200, 40
	random, f := rand.New(rand.NewPCG(1, 0)), forecast{capacity: 1}
	var waited, now float64
	for range partners {
		newcomer := download{bytes * (0.5 + random.Float64()), lease, unlimited}
		wait := f.waitFor(newcomer)
		for until := now + wait; now < until-1e-6; {
			var seconds float64
			f, seconds = f.step()
			now += seconds
		}
		must.Equal(t, "the second wait", f.waitFor(newcomer), 0)
		f, waited = f.with(newcomer), waited+wait
	}
	for i, finish := range f.finishes() {
		if math.IsInf(finish, 1) {
			t.Errorf("download %d expires", i)
		}
	}
	if waited == 0 {
		t.Error("none had to wait")
	}
}
