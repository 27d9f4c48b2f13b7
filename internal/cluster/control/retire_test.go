package control

import (
	"testing"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

// Each letter is a range: r has rows, v is vacant, p is vacant and pinned, and f is frozen. A capital is one that is chosen.
func TestRunsOfVacantRangesAreChosen(t *testing.T) {
	for ranges, want := range map[string]string{"vrv": "vrv", "rvvvrvv": "rVVVrVV", "vp": "vp", "vvpp": "VVPP", "rfrv": "rFrv", "vvrvvrvvf": "VVrVVrvvF"} {
		var all []retirable
		for i, letter := range ranges {
			r := retirable{Descriptor: base.Descriptor{ID: base.RangeID(i), Frozen: letter == 'f'}, vacant: letter == 'v' || letter == 'p'}
			if letter == 'p' {
				r.freeze.Pins = []base.Timestamp{5}
			}
			all = append(all, r)
		}
		got := []byte(ranges)
		chosen, _ := chooseRuns(nil, all, 2)
		for _, r := range chosen {
			got[r.ID] -= 'a' - 'A'
		}
		must.Equal(t, ranges, string(got), want)
	}
}
