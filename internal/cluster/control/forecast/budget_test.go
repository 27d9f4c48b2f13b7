package forecast

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"testing"

	"github.com/quarrytide/tidemark/internal/rigs/must"
)

// history is the old versions of one instant, of which the nodes have room for 1.
type history struct {
	growth   func(seconds float64) float64 // if none were released
	confirms bool
	known    bool // to the triage
}

// budget returns the budget of one night. Clients confirm every 15 s, and release whole sections.
func (h history) budget() func(float64, []Progress[int]) []Progress[int] {
	const sections = 72
	needed := map[int]float64{}
	return func(now float64, running []Progress[int]) []Progress[int] {
		held := Holding{Budget: 1}
		for _, r := range running {
			if h.confirms && (int(now)+r.ID)%15 == 0 {
				needed[r.ID] = 1 - r.Sent/r.Total
			}
			held.Part = max(held.Part, cmp.Or(needed[r.ID], 1))
		}
		held.Bytes = math.Ceil(held.Part*sections) / sections * h.growth(now)
		if held.Bytes > held.Budget {
			return nil
		}
		for i := range running {
			if h.known {
				running[i].Age, running[i].Shared = now, held
			}
		}
		return running
	}
}

// forty take 4,000 s together at a pace of one, which is far within their leases.
var forty = slices.Repeat([]partner{{Download{100, 1e5, unlimited}, 1}}, 40)

func (h history) finishing(partners []partner) int {
	return len(nightWithin(partners, yieldingShare, steady(1), h.budget()))
}

func TestDownloadsDoNotAllRunIntoTheBudgetTogether(t *testing.T) {
	for _, c := range []struct {
		fullAfter float64
		confirms  bool
		least     int
	}{{3500, false, 25}, {2000, false, 10}, {900, false, 3}, {900, true, 2}, {500, true, 1}} {
		h := history{growth: func(seconds float64) float64 { return seconds / c.fullAfter }, confirms: c.confirms}
		must.Equal(t, "those that finish if only leases count", h.finishing(forty), 0)
		h.known = true
		got := h.finishing(forty)
		t.Logf("%+v: %d finish", c, got)
		if got < c.least {
			t.Error("that is too few")
		}
	}
}

// Serving in turn keeps more old versions than equal shares do, since the last download releases nothing.
func TestABudgetThatWouldHaveLastedCostsNoDownload(t *testing.T) {
	for name, shape := range map[string]func(float64) float64{
		"new rows":     func(x float64) float64 { return x },
		"uniform keys": func(x float64) float64 { return 1 - math.Exp(-1.08*x) },
		"skewed keys":  func(x float64) float64 { return math.Pow(x, 0.75) },
	} {
		for _, confirms := range []bool{false, true} {
			peak := 0.0
			for x := 0.0; x <= 1; x += 0.001 {
				peak = max(peak, shape(x)*map[bool]float64{false: 1, true: 1 - x}[confirms])
			}
			for _, fullness := range []float64{0.6, 0.8, 0.9, 0.95} {
				h := history{func(seconds float64) float64 { return fullness / peak * shape(seconds/4000) }, confirms, true}
				must.Equal(t, fmt.Sprint("those that finish with ", name, ", a peak of ", fullness, " and confirmations ", confirms), h.finishing(forty), len(forty))
			}
		}
	}
}
