package forecast

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/quarrytide/tidemark/internal/rigs/must"
)

var unlimited = math.Inf(1)

func TestDownloadsShareWhatSlowLinksLeave(t *testing.T) {
	f := Forecast{100, []Download{{Bytes: 400, Lease: 99, Most: 10}, {450, 99, unlimited}, {1350, 99, unlimited}, {500, 20, 0}}}
	must.Equal(t, "the finishes", f.Finishes(), []float64{40, 10, 20, unlimited})
}

func TestHowLongANewcomerWaits(t *testing.T) {
	for name, c := range map[string]struct {
		admitted []Download
		newcomer Download
		want     float64
	}{
		"all finish":                     {[]Download{{1000, 30, unlimited}}, Download{1000, 30, unlimited}, 0},
		"it would make one expire":       {[]Download{{1000, 15, unlimited}}, Download{1000, 30, unlimited}, 10},
		"it would leave one no slack":    {[]Download{{1000, 28, unlimited}}, Download{1000, 30, unlimited}, 10},
		"it is too small to matter":      {[]Download{{1000, 10.2, unlimited}}, Download{1, 30, unlimited}, 0},
		"that one expires anyway":        {[]Download{{1000, 5, unlimited}}, Download{1000, 30, unlimited}, 0},
		"that one is held by its link":   {[]Download{{100, 10.2, 10}}, Download{1000, 30, unlimited}, 0},
		"it would itself expire":         {[]Download{{1000, 99, unlimited}}, Download{1000, 15, unlimited}, 10},
		"it would itself have no slack":  {[]Download{{1000, 99, unlimited}}, Download{1000, 28, unlimited}, 10},
		"it would expire even alone":     {[]Download{{1000, 99, unlimited}}, Download{1000, 5, unlimited}, 0},
		"one of two has to finish first": {[]Download{{500, 99, unlimited}, {1500, 41, unlimited}}, Download{3000, 99, unlimited}, 10},
	} {
		must.Equal(t, name, Forecast{100, c.admitted}.WaitFor(c.newcomer), c.want)
	}
}

// Forty partners ask a cluster that can send twelve copies in a lease, and each comes back when it is told to.
func TestEveryAdmittedDownloadFinishes(t *testing.T) {
	const bytes, lease, partners = 100, 1200, 40
	random, f := rand.New(rand.NewPCG(1, 0)), Forecast{Capacity: 1}
	var waited float64
	for range partners {
		newcomer := Download{bytes * (0.5 + random.Float64()), lease, unlimited}
		wait := f.WaitFor(newcomer)
		f = f.after(wait)
		must.Equal(t, "the second wait", f.WaitFor(newcomer), 0)
		f, waited = f.with(newcomer), waited+wait
	}
	for i, finish := range f.Finishes() {
		if math.IsInf(finish, 1) {
			t.Errorf("download %d expires", i)
		}
	}
	if waited == 0 {
		t.Error("none had to wait")
	}
}

func BenchmarkRush(b *testing.B) {
	for name, lease := range map[string]float64{"all fit": 1e6, "half fit": 300} {
		for _, requests := range []int{400, 1000} {
			b.Run(fmt.Sprint(name, "/", requests), func(b *testing.B) {
				for b.Loop() {
					random, f := rand.New(rand.NewPCG(1, 0)), Forecast{Capacity: float64(requests) / 400}
					for range requests {
						if newcomer := (Download{0.5 + random.Float64(), lease + random.Float64(), unlimited}); f.WaitFor(newcomer) == 0 {
							f = f.with(newcomer)
						}
					}
					b.ReportMetric(float64(len(f.Downloads)), "admitted")
				}
			})
		}
	}
}
