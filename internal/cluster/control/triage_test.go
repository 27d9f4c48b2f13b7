package control

import (
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/control/forecast"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/rigs/known"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/storage/replica"
)

func newTriagingLeader() *Leader {
	began := time.Now()
	host := &replica.Host{Config: replica.Config{Clock: func() time.Duration { return time.Since(began) }}}
	return &Leader{Config: Config{Host: host, Logger: slog.New(slog.DiscardHandler)}, nodes: map[base.NodeID]*nodeReport{}, exports: map[meta.ExportID]*exportReport{}}
}

// yieldingAfter returns the exports that yield once each has had some activity every second for a while. Each needs 200 bytes a second.
// The first few have parts.
func yieldingAfter(withParts int, activity ...meta.Activity) []meta.ExportID {
	began, l := time.Now(), newTriagingLeader()
	var active []meta.Export
	for _, a := range activity {
		active = append(active, meta.Export{ID: a.Export, Size: base.Size{Bytes: 200_000}, Idle: time.Hour, Deadline: base.Time(1000 * time.Second)})
	}
	for i := range withParts {
		active[i].Parts = 8
	}
	for range 30 {
		time.Sleep(time.Second)
		l.record(&Heartbeat{Node: 1, Activity: activity})
		l.overdue(active, nil)
		l.chooseYielding(active, nil, base.Time(time.Since(began)))
	}
	return l.yielding
}

func TestOnlyALateDownloadThatWaitsForTheClusterYields(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		must.Equal(t, "those that yield", yieldingAfter(1,
			meta.Activity{Export: "a shard", SentBytes: 50, Stalled: time.Second},
			meta.Activity{Export: "quick", SentBytes: 800, Stalled: time.Second},
			meta.Activity{Export: "late", SentBytes: 110, Stalled: time.Second},
			meta.Activity{Export: "later", SentBytes: 100, Stalled: time.Second},
			meta.Activity{Export: "on a slow link", SentBytes: 10},
		), []meta.ExportID{"later"})
	})
}

// A client that confirms no part may want only some columns. A download that waits for its node's link is reported as one that waits for its partner's is: with no stall.
func TestOneOfTwoLateDownloadsIsSavedThoughTheyHavePartsOrShareAFullLink(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		oneYields := func(withParts int, stalled time.Duration) bool {
			return len(yieldingAfter(withParts,
				meta.Activity{Export: "late", SentBytes: 150, Stalled: stalled}, meta.Activity{Export: "later", SentBytes: 140, Stalled: stalled})) == 1
		}
		must.Equal(t, "one yields if they are plain, and wait for the cluster", oneYields(0, time.Second), true)
		for name, saved := range map[string]bool{"have parts": oneYields(2, time.Second), "share a full link": oneYields(0, 0)} {
			known.Bug(t, "admitted-exports-expire", func() error {
				if !saved {
					return known.Broken("neither of two that %s yields, so both will expire", name)
				}
				return nil
			})
		}
	})
}

// Two downloads each need 1,000 s at equal shares, and have leases of a day. Their instant's old versions reach a budget after 900 s.
func TestOneOfTwoDownloadsYieldsIfABudgetWouldEndBoth(t *testing.T) {
	for name, c := range map[string]struct {
		own, node int64
		change    func(e *meta.Export, sent int64)
		yielding  int
	}{
		"their own":                          {900_000, 1 << 40, func(*meta.Export, int64) {}, 1},
		"the node's":                         {0, 980_000, func(*meta.Export, int64) {}, 1},
		"neither":                            {1 << 40, 1 << 40, func(*meta.Export, int64) {}, 0},
		"the node's, but they confirm":       {0, 400_000, func(e *meta.Export, sent int64) { e.Confirmed = sent }, 0},
		"the node's, which a snapshot fills": {0, 980_000, func(e *meta.Export, sent int64) { e.Confirmed, e.Snapshot = sent, "s" }, 1},
		"and they have parts":                {0, 980_000, func(e *meta.Export, sent int64) { e.Confirmed, e.Snapshot, e.Parts = sent, "s", 8 }, 1},
	} {
		synctest.Test(t, func(t *testing.T) {
			l, members, most := newTriagingLeader(), []meta.Node{{ID: 1}}, 0
			active := []meta.Export{{ID: "a"}, {ID: "b"}}
			for second := range int64(500) {
				time.Sleep(time.Second)
				hb := &Heartbeat{Node: 1, Survey: new(Survey), Load: meta.Load{Budget: meta.Budget{Limit: c.node}}}
				for i := range active {
					e := &active[i]
					e.Size.Bytes, e.Idle, e.Deadline, e.Budget = 100_000, time.Hour, base.Time(24*time.Hour), c.own
					c.change(e, 100*second)
					held := second * (e.Size.Bytes - e.Confirmed) / 100
					hb.Activity = append(hb.Activity, meta.Activity{Export: e.ID, SentBytes: 100, Stalled: time.Second})
					hb.Survey.Held, hb.Load.Budget.History = append(hb.Survey.Held, Held{Export: e.ID, Bytes: held}), held
					if e.Snapshot != "" {
						hb.Load.Budget.History = 1000 * second
					}
				}
				l.record(hb)
				l.overdue(active, members)
				l.chooseYielding(active, members, base.Time(l.elapsed()))
				most = max(most, len(l.yielding))
			}
			must.Equal(t, name, most, c.yielding)
		})
	}
}

func TestAnInstantHoldsWhatItsSlowestExportDoes(t *testing.T) {
	l := newTriagingLeader()
	file := base.Size{Bytes: 100}
	active := []meta.Export{{ID: "ahead", TS: 1, Size: file, Confirmed: 75}, {ID: "behind", TS: 1, Size: file, Confirmed: 50}, {ID: "later", TS: 2, Size: file}}
	held := []Held{{Export: "ahead", Bytes: 200}, {Export: "behind", Bytes: 400}, {Export: "later", Bytes: 30}}
	l.record(&Heartbeat{Node: 1, Survey: &Survey{Held: held}, Load: meta.Load{Budget: meta.Budget{Limit: 100, History: 46}}})
	l.overdue(active, nil)
	must.Equal(t, "the holdings", l.holdingsOfInstants(active, []meta.Node{{ID: 1}}),
		map[base.Timestamp]forecast.Holding{1: {Bytes: 400, Budget: 800, Part: 0.5}, 2: {Bytes: 30, Budget: 800, Part: 1}})
}
