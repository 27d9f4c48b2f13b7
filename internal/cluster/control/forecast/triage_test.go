package forecast

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/quarrytide/tidemark/internal/cluster/governor"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

var yieldingShare Share = governor.YieldingShare

func equalShare(_, _ int) float64 { return 1 }

// partner is a download, each of whose bytes takes some of the pace.
type partner struct {
	Download
	cost float64
}

// night runs some downloads a second at a time, and returns those that finish.
func night(partners []partner, share Share, pace func(now float64) float64) (finished []int) {
	return nightWithin(partners, share, pace, func(_ float64, running []Progress[int]) []Progress[int] { return running })
}

// nightWithin is night with a budget, which sets the downloads' holdings each second, and returns those that may go on.
func nightWithin(partners []partner, share Share, pace func(now float64) float64, budget func(now float64, running []Progress[int]) []Progress[int]) (finished []int) {
	var triage Triage[int]
	var running []Progress[int]
	for i, p := range partners {
		running = append(running, Progress[int]{ID: i, Total: p.Bytes, Lease: p.Lease})
	}
	for now := 0.0; len(running) > 0; now++ {
		weights, sum, spare := slices.Repeat([]float64{1}, len(partners)), 0.0, pace(now)
		yielding := triage.Yielding(now, share, running)
		for _, i := range yielding {
			weights[i] = share(len(yielding), len(running)-len(yielding))
		}
		for _, r := range running {
			sum += weights[r.ID]
		}
		room := func(r Progress[int]) float64 { return partners[r.ID].Most * partners[r.ID].cost / weights[r.ID] }
		slices.SortStableFunc(running, func(a, b Progress[int]) int { return cmp.Compare(room(a), room(b)) })
		for i := range running {
			r := &running[i]
			taken := weights[r.ID] * min(room(*r), spare/sum)
			spare, sum, r.Lease = spare-taken, sum-weights[r.ID], r.Lease-1
			r.Sent += taken / partners[r.ID].cost
			if r.Sent >= r.Total {
				finished = append(finished, r.ID)
			}
		}
		running = budget(now+1, slices.DeleteFunc(running, func(r Progress[int]) bool { return r.Sent >= r.Total || r.Lease <= 0 }))
	}
	return finished
}

// admitted returns as many equal downloads as a cluster with a pace of one admits.
func admitted(newcomer Download) (all []partner) {
	for f := (Forecast{Capacity: 1}); f.WaitFor(newcomer) == 0; f = f.with(newcomer) {
		all = append(all, partner{newcomer, 1})
	}
	return all
}

func steady(pace float64) func(float64) float64 { return func(float64) float64 { return pace } }

func TestAdmittedDownloadsDoNotAllExpireWhenThePaceFalls(t *testing.T) {
	for _, bytes := range []float64{100, 21} {
		partners := admitted(Download{bytes, 1200, unlimited})
		for _, pace := range []float64{0.6, 0.5, 0.4, 0.3} {
			must.Equal(t, "those that finish with equal shares", len(night(partners, equalShare, steady(pace))), 0)
			got, most := len(night(partners, yieldingShare, steady(pace))), int(pace*1200/bytes)
			t.Logf("at a pace of %v, %d of %d finish, and no more than %d could", pace, got, len(partners), most)
			if 2*got < most {
				t.Error("that is too few")
			}
		}
	}
}

func TestAFewOfManyDownloadsFinishAtATenthOfThePace(t *testing.T) {
	partners := admitted(Download{21, 1200, unlimited})
	sixteenth := func(_, _ int) float64 { return 1. / 16 }
	for pace, least := range map[float64]int{0.2: 6, 0.1: 3, 0.05: 1} {
		before, got := len(night(partners, sixteenth, steady(pace))), len(night(partners, yieldingShare, steady(pace)))
		t.Logf("at a pace of %v, %d of %d finish, and %d if each that yields has a sixteenth", pace, got, len(partners), before)
		if got < least {
			t.Error("that is too few")
		}
	}
}

func TestADipThatPassesCostsNoDownloadOfANight(t *testing.T) {
	partners := admitted(Download{100, 1200, unlimited})
	for _, length := range []float64{15, 100, 500} {
		dip := func(now float64) float64 { return map[bool]float64{true: 0.3, false: 1}[now < length] }
		must.Equal(t, "those that finish", len(night(partners, yieldingShare, dip)), len(partners))
	}
}

func TestAtASteadyPaceNoDownloadExpiresThatEqualSharesWouldFinish(t *testing.T) {
	saved := 0
	for seed := range uint64(1000) {
		random := rand.New(rand.NewPCG(seed, 0))
		partners := make([]partner, 2+random.IntN(16))
		for i := range partners {
			link := []float64{unlimited, unlimited, 0.2 + random.Float64()}[random.IntN(3)]
			partners[i] = partner{Download{20 + 80*random.Float64(), float64(90 + random.IntN(600)), link}, []float64{1, 1, 1. / 8}[random.IntN(3)]}
		}
		before, after := night(partners, equalShare, steady(1)), night(partners, yieldingShare, steady(1))
		if slices.ContainsFunc(before, func(i int) bool { return !slices.Contains(after, i) }) {
			t.Errorf("seed %d: %v finish, and not %v", seed, after, before)
		}
		saved += len(after) - len(before)
	}
	t.Logf("%d more finish", saved)
	if saved == 0 {
		t.Error("so nothing was put at risk")
	}
}
