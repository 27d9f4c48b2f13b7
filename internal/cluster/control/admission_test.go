package control

import (
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/storage/replica"
)

// afterDownloading returns a leader whose one node has sent 100 bytes a second of an export for 20 s, which leaves 10,000.
// clockHost is enough of a host for a leader that only takes heartbeats.
var clockHost = &replica.Host{Config: replica.Config{Clock: func() time.Duration { return 0 }}}

func afterDownloading(load meta.Load, stalled time.Duration) (*Leader, application) {
	l := &Leader{Config: Config{Host: clockHost}, nodes: map[base.NodeID]*nodeReport{}, exports: map[meta.ExportID]*exportReport{}}
	l.sizes = tableSizes{1: 10_000}
	a := application{
		fresh: true, members: []meta.Node{{ID: 1}}, newcomer: &applicant{"new", []base.TableID{1}, 1000 * time.Second}, now: base.Time(time.Minute),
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

// rush asks for some exports at once, none of which has left the waitlist, and returns how many are admitted.
func rush(l *Leader, a application, partners int, lease time.Duration) (admitted int, lastRefusal *base.Error) {
	for i := range partners {
		l.waitlist.enter(func(others []applicant) *applicant {
			a.newcomer, a.admitted = &applicant{meta.ExportID(fmt.Sprint(i)), []base.TableID{1}, lease}, others
			lastRefusal = l.admit(a)
			if lastRefusal != nil {
				return nil
			}
			admitted++
			return a.newcomer
		})
	}
	return admitted, lastRefusal
}

func TestARushIsJudgedAsAWhole(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, a := afterDownloading(meta.Load{Saturated: true}, time.Second)
		a.active[0].Deadline = a.now.Add(time.Hour)
		admitted, _ := rush(l, a, 40, 1100*time.Second) // each takes 100 s of the cluster, and so does the one before them
		must.Equal(t, "exports admitted", admitted, 6)
	})
}

func TestARushTooLargeToTrustWaitsForAMeasurement(t *testing.T) {
	for name, c := range map[string]struct {
		tableBytes int64
		lease      time.Duration
		want       int
	}{
		"it fits at the assumed rate": {5e9, 8 * time.Hour, 40},
		"a part of it does":           {20e9, 8 * time.Hour, 10},
		"not even one does":           {5e12, 8 * time.Hour, 1},
		"its leases are short":        {20e9, time.Minute, 40},
	} {
		synctest.Test(t, func(t *testing.T) {
			l, a := afterDownloading(meta.Load{}, 0)
			l.sizes[1], a.active = c.tableBytes, nil
			admitted, refusal := rush(l, a, 40, c.lease)
			must.Equal(t, name, admitted, c.want)
			if admitted < 40 {
				must.Equal(t, name+": Retry-After", refusal.RetryAfter, measuringTime)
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

func TestANewExportWhoseLeaseIsEndingHoldsNobodyBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, a := afterDownloading(meta.Load{}, 0)
		a.newcomer.lease = time.Hour
		a.active = []meta.Export{{ID: "young", Size: base.Size{Bytes: 100_000}, Created: a.now, Deadline: a.now.Add(25 * time.Millisecond)}}
		l.sizes[1] = 1e6
		must.Equal(t, "the refusal beside an active one", l.admit(a), nil)
		a.active, a.admitted = nil, []applicant{{"waiting", []base.TableID{1}, 200 * time.Millisecond}}
		must.Equal(t, "the refusal beside one that waits for its instant", l.admit(a), nil)
	})
}

func TestCrowdedStorageNodesRefuseOnlyWhatTheirLowestPaceMightNotFinish(t *testing.T) {
	for name, c := range map[string]struct {
		tableBytes int64
		change     func(*application)
		admitted   bool
	}{
		"a small table":      {1e6, func(*application) {}, true},
		"a large table":      {2e9, func(*application) {}, false},
		"a named snapshot":   {2e9, func(a *application) { a.newcomer = nil }, true},
		"a slice":            {2e9, func(a *application) { a.newcomer, a.slice = nil, true }, false},
		"a backup's changes": {2e9, func(a *application) { a.newcomer, a.slice, a.round = nil, true, true }, true},
		"a backup's copy":    {2e9, func(a *application) { a.round = true }, true},
		"one of two":         {7e8, func(a *application) { a.admitted = []applicant{*a.newcomer} }, false},
		"that one alone":     {7e8, func(*application) {}, true},
	} {
		synctest.Test(t, func(t *testing.T) {
			l, a := afterDownloading(meta.Load{Crowded: true}, 0)
			l.sizes[1] = c.tableBytes
			c.change(&a)
			must.Equal(t, name+" is admitted", l.admit(a) == nil, c.admitted)
		})
	}
}

func TestNoExportIsRefusedForTheRateWhileAnExportNodesWorkIsTakenOver(t *testing.T) {
	full := meta.Load{Saturated: true}
	for name, c := range map[string]struct {
		load   meta.Load // of the storage node
		strike func(*Leader, *application)
	}{
		"it is silent":               {full, func(*Leader, *application) {}},
		"it crowds the storage node": {meta.Load{Crowded: true}, func(*Leader, *application) {}},
		"it has been removed":        {full, func(_ *Leader, a *application) { a.members = a.members[:1] }},
		"its disk is full":           {full, func(l *Leader, _ *application) { l.record(&Heartbeat{Node: 2, Load: meta.Load{DiskBytes: 1 << 40}}) }},
	} {
		synctest.Test(t, func(t *testing.T) {
			l, a := afterDownloading(meta.Load{}, 0)
			l.sizes[1], a.newcomer.lease = 2e8, time.Minute
			a.members = append(a.members, meta.Node{ID: 2, Role: meta.ExportNode})
			isAdmittedAfter := func(d time.Duration, exportNode func(*Leader, *application)) bool {
				for range d / time.Second {
					time.Sleep(time.Second)
					l.record(&Heartbeat{Node: 1, Load: c.load, Activity: []meta.Activity{{Export: "e", SentBytes: 70, Stalled: time.Second}}})
					exportNode(l, &a)
					l.overdue(a.active, a.members)
				}
				asked := a
				asked.members, asked.active[0].Size.Bytes = slices.Clone(a.members), l.exports["e"].speed.sent+7300
				return l.admit(asked) == nil
			}
			serves := func(l *Leader, _ *application) { l.record(&Heartbeat{Node: 2}) }
			isAdmittedAfter(time.Second, serves)
			must.Equal(t, name+", and an export is admitted", isAdmittedAfter(15*time.Second, c.strike), true)
			must.Equal(t, name+", and one is admitted once that rate has lasted", isAdmittedAfter(takeoverTime, c.strike), false)
			if c.load.Saturated {
				must.Equal(t, name+", and a full cluster admits one as it returns", isAdmittedAfter(time.Second, serves), false)
			}
		})
	}
}

func TestATablesSizeFollowsItsRangesReports(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, _ := afterDownloading(meta.Load{}, 0)
		l.ranges, l.sizes = map[base.RangeID]*rangeReport{}, nil
		report := func(led ...Led) { l.record(&Heartbeat{Node: 1, Survey: &Survey{Led: led}}) }
		report(Led{Range: 2, Table: 1, Bytes: 100}, Led{Range: 3, Table: 1, Bytes: 20}, Led{Range: 4, Table: 2, Bytes: 7})
		time.Sleep(2 * time.Minute)
		report(Led{Range: 2, Table: 1, Bytes: 50})
		must.Equal(t, "the sizes", l.sizes, tableSizes{1: 70, 2: 7})
		l.forgetSilentRanges()
		must.Equal(t, "the sizes without the silent ranges", l.sizes, tableSizes{1: 50})
	})
}

func TestAnExportThatIsInTheCatalogAndOnTheWaitlistCountsOnce(t *testing.T) {
	r := newLeaderRig(t)
	r.addTable("t", 1)
	r.startPinning()
	r.ask(exportOf("created", "t", ""))
	r.inspect(func(m *meta.Machine) {
		a := applicationOf(m, exportOf("repeated", "t", ""), []applicant{{id: "created"}, {id: "waiting"}, {id: "repeated"}})
		must.Equal(t, "those that are admitted but not active", a.admitted, []applicant{{id: "waiting"}})
	})
}
