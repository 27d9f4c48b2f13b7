package control

import (
	"log/slog"
	"math"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

func TestWhichDownloadsYield(t *testing.T) {
	for name, c := range map[string]struct {
		downloads []download
		want      []int
	}{
		"all finish":                         {[]download{{1000, 21, unlimited}, {1000, 21, unlimited}}, nil},
		"one of two can":                     {[]download{{1001, 15, unlimited}, {1000, 15, unlimited}}, []int{0}},
		"one can only just":                  {[]download{{1000, 10.5, unlimited}, {1001, 10.5, unlimited}}, []int{1}},
		"none can":                           {[]download{{1000, 9, unlimited}, {1000, 9, unlimited}}, nil},
		"one expires, and the other is safe": {[]download{{1000, 5, unlimited}, {1000, 99, unlimited}}, nil},
		"one that would finish never yields": {[]download{{1000, 15, unlimited}, {1000, 99, unlimited}}, nil},
		"a slow link gains nothing":          {[]download{{1000, 15, 10}, {1000, 9, unlimited}}, nil},
		"one has little slack":               {[]download{{9000, 21, unlimited}, {1000, 21, unlimited}}, []int{0}},
	} {
		must.Equal(t, name, forecast{100, c.downloads}.yielding(), c.want)
	}
}

// finishing returns how many of the downloads that one pace admits finish under a leader that sees the paces which follow.
// If they are in step, they all wait for the same rendering, so that none gains by what another leaves.
func finishing(inStep bool, pace func(second int) float64) int {
	const bytes, lease = 100e6, 1200
	f, newcomer := forecast{capacity: 1e6}, download{bytes, lease, unlimited}
	l := newIdleRig().Leader
	l.Logger = slog.New(slog.DiscardHandler)
	a := application{members: []meta.Node{{ID: 1}}, now: base.Time(time.Minute)}
	left := map[meta.ExportID]int64{}
	for id := 'a'; f.waitFor(newcomer) == 0; id++ {
		f, left[meta.ExportID(id)] = f.with(newcomer), bytes
		a.active = append(a.active, meta.Export{ID: meta.ExportID(id), Size: base.Size{Bytes: bytes}, Idle: time.Hour, Deadline: a.now.Add(lease * time.Second)})
	}
	weight := func(e meta.Export) float64 {
		if slices.Contains(l.yielders.ids, e.ID) {
			return 0.02
		}
		return 1
	}
	for second := range lease {
		var all float64
		for _, e := range a.active {
			all += weight(e)
		}
		if inStep {
			all = float64(len(left))
		}
		hb := &Heartbeat{Node: 1, Load: meta.Load{Saturated: true}}
		for _, e := range a.active {
			sent := int64(math.Ceil(f.capacity * pace(second) * weight(e) / max(all, 1)))
			left[e.ID] -= sent
			hb.Activity = append(hb.Activity, meta.Activity{Export: e.ID, SentBytes: sent, Stalled: time.Second})
		}
		time.Sleep(time.Second)
		a.now, a.active = a.now.Add(time.Second), slices.DeleteFunc(a.active, func(e meta.Export) bool { return left[e.ID] <= 0 })
		l.record(hb)
		l.overdue(a.active, nil)
		l.chooseYielders(a)
	}
	return len(left) - len(a.active)
}

func TestSomeAdmittedDownloadsFinishThoughThePaceFalls(t *testing.T) {
	for name, c := range map[string]struct {
		pace        float64
		until, want int
		inStep      bool
	}{
		"a steady pace":       {1, 1200, 8, false},
		"within the slack":    {0.7, 1200, 8, false},
		"a dip that passes":   {0.1, 400, 8, false},
		"60%":                 {0.6, 1200, 2, false},
		"half":                {0.5, 1200, 2, false},
		"a quarter":           {0.25, 1200, 1, false},
		"a dip, in step":      {0.1, 400, 8, true},
		"a long dip, in step": {0.5, 600, 8, true},
	} {
		synctest.Test(t, func(t *testing.T) {
			got := finishing(c.inStep, func(second int) float64 {
				if second >= 60 && second < 60+c.until {
					return c.pace
				}
				return 1
			})
			if got < c.want {
				t.Errorf("%s: %d of 8 finish, want %d", name, got, c.want)
			}
		})
	}
}
