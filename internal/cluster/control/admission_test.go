package control

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

// afterDownloading returns a leader whose one node has sent 100 bytes a second of an export for 20 s, which leaves 10,000.
func afterDownloading(load meta.Load, stalled time.Duration) (*Leader, application) {
	l := &Leader{nodes: map[base.NodeID]*nodeReport{}, exports: map[meta.ExportID]*exportReport{}}
	a := application{
		fresh: true, members: []meta.Node{{ID: 1}}, newcomer: &download{10_000, 1000, unlimited}, now: base.Time(time.Minute),
		active: []meta.Export{{ID: "e", Size: base.Size{Bytes: 12_000}, Idle: time.Hour, Deadline: base.Time(time.Minute + 150*time.Second)}},
	}
	l.overdue(a.active, nil)
	for range 20 {
		time.Sleep(time.Second)
		l.record(&Heartbeat{Node: 1, Load: load, Activity: []meta.Activity{{Export: "e", SentBytes: 100, Stalled: stalled}}})
		l.overdue(a.active, nil)
	}
	return l, a
}

func TestWhatHoldsAnExportBackDecidesAdmission(t *testing.T) {
	const mostly, seldom = 900 * time.Millisecond, 100 * time.Millisecond
	for name, c := range map[string]struct {
		load       meta.Load
		stalled    time.Duration
		limitedBy  meta.Bottleneck
		retryAfter time.Duration // zero if a newcomer is admitted
	}{
		"a slow link":                   {meta.Load{Saturated: true}, seldom, meta.Link, 0},
		"a client that asks for little": {meta.Load{}, mostly, meta.Cluster, 0},
		"a saturated cluster":           {meta.Load{Saturated: true}, mostly, meta.Cluster, 100 * time.Second},
		"a slow disk":                   {meta.Load{Saturated: true, DiskBound: true}, mostly, meta.Disk, 100 * time.Second},
		"a full budget":                 {meta.Load{Budget: meta.Budget{Limit: 100, History: 86}}, seldom, meta.Link, longestDiskWait},
	} {
		synctest.Test(t, func(t *testing.T) {
			l, a := afterDownloading(c.load, c.stalled)
			must.Equal(t, name, l.bottleneck(&l.exports["e"].speed, a.members), c.limitedBy)
			if refusal := l.admit(a); refusal == nil && c.retryAfter != 0 || refusal != nil && refusal.RetryAfter != max(c.retryAfter, 1) {
				t.Errorf("%s: the refusal is %#v", name, refusal)
			}
		})
	}
}

func TestAnExportThatHasStoppedHoldsNobodyBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, a := afterDownloading(meta.Load{Saturated: true}, time.Second)
		for range 12 {
			time.Sleep(time.Second)
			l.record(&Heartbeat{Node: 1, Load: meta.Load{Saturated: true}})
			l.overdue(a.active, nil)
		}
		must.Equal(t, "its bottleneck", l.bottleneck(&l.exports["e"].speed, a.members), "")
		must.Equal(t, "the refusal", l.admit(a), nil)
	})
}
