package memory

import (
	"testing"

	"github.com/quarrytide/tidemark/internal/rigs/must"
)

const mib, gib = 1 << 20, 1 << 30

func TestPlans(t *testing.T) {
	for name, c := range map[string]struct {
		machine, limit, rows int64
		wantLimit, wantRows  int64 // zero if it is refused
		wantOf1024           int
	}{
		"the default":                 {16 * gib, 0, 0, 8 * gib, 2 * gib, 1024},
		"a small control group":       {600 * mib, 0, 0, 512 * mib, 128 * mib, 128},
		"a middle limit":              {16 * gib, 2 * gib, 0, 2 * gib, 512 * mib, 512},
		"more of it for rows":         {16 * gib, 3 * gib, 1536 * mib, 3 * gib, 1536 * mib, 512},
		"only rows":                   {16 * gib, 0, 32 * mib, 1120 * mib, 32 * mib, 1024},
		"too small to keep":           {16 * gib, 511 * mib, 0, 0, 0, 0},
		"more than the machine has":   {16 * gib, 17 * gib, 0, 0, 0, 0},
		"no room beside the rows":     {16 * gib, 512 * mib, 256 * mib, 0, 0, 0},
		"more than half for the rows": {16 * gib, 8 * gib, 5 * gib, 0, 0, 0},
	} {
		p, err := NewPlan(c.machine, c.limit, c.rows)
		must.Equal(t, name+": refused", err != nil, c.wantLimit == 0)
		if err == nil {
			must.Equal(t, name, []int64{p.Limit, p.Rows, p.Scale.Bytes(1024)}, []int64{c.wantLimit, c.wantRows, int64(c.wantOf1024)})
		}
	}
}

func TestTheRuntimeGetsWhatTheRestOfTheProcessLeaves(t *testing.T) {
	p := Plan{Limit: 8 * gib, Rows: 2 * gib}
	must.Equal(t, "before the rows have filled", p.runtimeLimit(usage{resident: 1000 * mib, runtime: 700 * mib}), 5*gib)
	must.Equal(t, "with more outside the heap", p.runtimeLimit(usage{resident: 6 * gib, runtime: 3 * gib, live: gib}), 4*gib)
	must.Equal(t, "with too much alive", p.runtimeLimit(usage{resident: 7 * gib, runtime: 4 * gib, live: 3600 * mib, overhead: 200 * mib}), 4250*mib)
	p = Plan{Limit: LeastLimit, Rows: 128 * mib}
	must.Equal(t, "on a small node", p.runtimeLimit(usage{resident: 300 * mib, runtime: 200 * mib, live: 50 * mib}), 284*mib)
}
