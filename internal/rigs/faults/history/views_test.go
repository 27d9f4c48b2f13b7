package history

import (
	"hash/crc32"
	"maps"
	"slices"
	"testing"
	"time"
)

func TestEachLieOfAViewOrAMinimumIsCaught(t *testing.T) {
	page := func(start time.Duration, ts uint64, like ...Read) *View {
		v := &View{Call: call(start, start, 200, ""), TS: ts, Last: Key{ID: 9}}
		for _, r := range like {
			v.Rows = append(v.Rows, Seen{r.Key, r.Version, crc32.ChecksumIEEE([]byte(r.Row))})
		}
		return v
	}
	s := newStory()
	for name, tc := range map[string]struct {
		view  *View
		least int64
		want  []Promise
	}{
		"none":                        {page(13, 250, s.readNew), 15, nil},
		"a row is missing":            {page(13, 250), 0, []Promise{OneInstant}},
		"a row comes twice":           {page(13, 250, s.readNew, s.readNew), 0, []Promise{OneInstant}},
		"a row is of another instant": {page(16, 250, s.readEnd), 0, []Promise{OneInstant}},
		"the instant is stale":        {page(17, 250, s.readNew), 0, []Promise{RealTimeOrder}},
		"a later write is beneath it": {&View{Call: call(13, 13, 200, ""), TS: 350, Keys: []Key{{ID: 9}}}, 0, []Promise{RealTimeOrder}},
		"a point read goes back":      {page(3, 250, s.readNew), 0, []Promise{Linearizable}},
		"a sum passes its minimum":    {page(13, 250, s.readNew), 16, []Promise{Conditions}},
	} {
		s.add.Ops[0].Min = &tc.least
		broken := Check(append(s.events(), Event{View: tc.view})).Broken
		if tc.want == nil && len(broken) > 0 || tc.want != nil && broken[tc.want[0]] == nil {
			t.Errorf("%s: broke %q, want %q", name, slices.Collect(maps.Keys(broken)), tc.want)
		}
	}
}
