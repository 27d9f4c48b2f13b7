package control

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

func TestWhileAnExportMakesProgressItsBudgetActsOnlyOnceItHasStayedExceeded(t *testing.T) {
	var r exportReport
	began := time.Now()
	judge := func(at time.Duration, held int64) base.EndReason {
		return r.judge(meta.Export{Budget: 100, Idle: time.Hour, Needs: base.Key(at.String())}, holding{held, held}, began.Add(at))
	}
	must.Equal(t, "the verdicts", []base.EndReason{
		judge(0, 101), judge(time.Second, 100), judge(2*time.Second, 101), judge(3*time.Second, 101), judge(2*time.Second+overBudgetFor, 101),
	}, []base.EndReason{"", "", "", "", base.EndBudget})
}

func TestAnExportEndsAsSoonAsItIsOverItsBudget(t *testing.T) {
	must.Equal(t, "the verdict", new(exportReport).judge(meta.Export{Budget: 100, Idle: time.Hour}, holding{101, 101}, time.Now()), base.EndBudget)
}

func TestAHalfThatItsParentStillCountsDoesNotEndAnExport(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newIdleRig()
		r.ranges, r.export.Budget, r.export.Idle = map[base.RangeID]*rangeReport{}, 100, time.Hour
		holds := func(node base.NodeID, bytes int64) Heartbeat {
			return Heartbeat{Node: node, Survey: &Survey{Led: []Led{{Range: base.RangeID(node), Term: 1}}, Held: []Held{{Export: "e", Bytes: bytes}}}}
		}
		must.Equal(t, "it ends before the split", r.endsWithin(5*time.Second, holds(1, 80)), false)
		must.Equal(t, "it ends as the half is first reported", r.endsWithin(time.Second, holds(1, 80), holds(2, 40)), false)
		must.Equal(t, "it ends after that", r.endsWithin(5*time.Second, holds(1, 40), holds(2, 40)), false)
		must.Equal(t, "it ends in the round after it is over", r.endsWithin(2*superviseEvery, holds(1, 40), holds(2, 61)), true)
	})
}

func TestARangeThatTwoNodesReportDoesNotEndAnExport(t *testing.T) {
	export := meta.Export{ID: "e", Budget: 100, Idle: time.Hour}
	l := &Leader{
		Config: Config{Host: clockHost},
		nodes:  map[base.NodeID]*nodeReport{}, ranges: map[base.RangeID]*rangeReport{},
		exports: map[meta.ExportID]*exportReport{export.ID: {overSince: time.Now().Add(-time.Minute)}},
	}
	report := func(node base.NodeID, id base.RangeID, bytes int64) {
		l.record(&Heartbeat{Node: node, Survey: &Survey{
			Led: []Led{{Range: id}}, Held: []Held{{Export: export.ID, Bytes: bytes}},
		}})
	}
	endings := func() []meta.Command { return l.overdue([]meta.Export{export}, nil) }

	report(1, 7, 60)
	report(2, 7, 60)
	must.Equal(t, "endings with one range of 60 bytes", len(endings()), 0)
	report(1, 8, 60)
	must.Equal(t, "endings with two", endings(), []meta.Command{{EndExport: &meta.EndExport{ID: export.ID, Reason: base.EndBudget}}})
}

// idleRig is a leader with one export, whose idle limit is 5 s. Node 1 is its own, and node 3 is an export node.
type idleRig struct {
	*Leader
	members []meta.Node
	export  *meta.Export
}

func newIdleRig() idleRig {
	l := &Leader{Config: Config{Host: clockHost, DeadAfter: time.Minute}, began: time.Now(), nodes: map[base.NodeID]*nodeReport{}, exports: map[meta.ExportID]*exportReport{}}
	return idleRig{l, []meta.Node{{ID: 1}, {ID: 2}, {ID: 3, Role: meta.ExportNode}}, &meta.Export{ID: "e", Idle: 5 * time.Second}}
}

// endsWithin has some nodes send heartbeats, and reports whether the export is ended meanwhile.
func (r idleRig) endsWithin(d time.Duration, heartbeats ...Heartbeat) bool {
	for end := time.Now().Add(d); time.Now().Before(end); time.Sleep(superviseEvery) {
		r.lastTime = base.Time(time.Since(r.began))
		if len(r.overdue([]meta.Export{*r.export}, r.members)) > 0 {
			return true
		}
		for i := range heartbeats {
			r.record(&heartbeats[i])
		}
	}
	return false
}

var (
	one, two, three = Heartbeat{Node: 1}, Heartbeat{Node: 2}, Heartbeat{Node: 3}
	threeInUse      = Heartbeat{Node: 3, Activity: []meta.Activity{{Export: "e"}}}
)

func TestALeadersOwnPauseCountsAgainstNobody(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newIdleRig()
		must.Equal(t, "it ends while in use", r.endsWithin(time.Minute, one, two, threeInUse), false)
		time.Sleep(time.Hour)
		must.Equal(t, "a node is up on waking", r.up(r.members[1]), true)
		must.Equal(t, "it ends on waking", r.endsWithin(3*time.Second, one, two, three), false)
		must.Equal(t, "it ends once it is idle", r.endsWithin(5*time.Second, one, two, three), true)
		r.endsWithin(superviseEvery, one)
		for range 3 {
			time.Sleep(time.Second)
			r.record(&one)
		}
		must.Equal(t, "a node that stays silent is up", r.up(r.members[1]), false)
	})
}

func TestAnExportIsNotIdleWhileItsNodeCannotServe(t *testing.T) {
	for name, c := range map[string]struct {
		before, during []Heartbeat
		ends           bool
	}{
		"its node is cut off":              {[]Heartbeat{one, two, threeInUse}, []Heartbeat{one, two}, false},
		"before its first request":         {[]Heartbeat{one, two, three}, []Heartbeat{one, two}, true},
		"its node is heard, but gives 503": {[]Heartbeat{one, two, threeInUse}, []Heartbeat{one, two, {Node: 3, Refuses: true}}, false},
		"another node is dead":             {[]Heartbeat{one, two, threeInUse}, []Heartbeat{one, three}, true},
	} {
		synctest.Test(t, func(t *testing.T) {
			r := newIdleRig()
			r.endsWithin(2*time.Second, c.before...)
			must.Equal(t, name+": it ends before the node is dead", r.endsWithin(r.DeadAfter, c.during...), false)
			must.Equal(t, name+": it ends within an hour", r.endsWithin(time.Hour, c.during...), c.ends)
			must.Equal(t, name+": it ends once all nodes serve", r.endsWithin(8*time.Second, one, two, three), true)
		})
	}
}

func TestANewLeaderKnowsWhichNodeAnExportMayBeAsking(t *testing.T) {
	twoInUse := Heartbeat{Node: 2, Activity: threeInUse.Activity}
	for name, c := range map[string]struct {
		createdAt base.NodeID
		before    []Heartbeat
		ends      bool
	}{
		"it was used there":                        {1, []Heartbeat{one, twoInUse, three}, false},
		"it was created there, and is unused":      {2, []Heartbeat{one, two, three}, false},
		"it was created there, and used elsewhere": {2, []Heartbeat{one, two, threeInUse}, true},
	} {
		synctest.Test(t, func(t *testing.T) {
			old, next := newIdleRig(), newIdleRig()
			next.export.Via = c.createdAt
			old.endsWithin(2*time.Second, c.before...)
			next.carryOn(old.countsToLog([]meta.Export{*old.export}, nil, idleSince))
			must.Equal(t, name+": it ends while node 2 is cut off", next.endsWithin(time.Hour, one, three), c.ends)
			must.Equal(t, name+": it ends once that is back", next.endsWithin(8*time.Second, one, two, three), true)
		})
	}
}

func TestADeadExportNodeDoesNotKeepAnUnusedExportForGood(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newIdleRig()
		must.Equal(t, "it ends before the node is dead", r.endsWithin(r.DeadAfter, one, two), false)
		must.Equal(t, "it ends soon after", r.endsWithin(10*time.Second, one, two), true)
	})
}

func TestAGapStopsTheIdleTimeOnlyWhileTheExportIsRefused(t *testing.T) {
	for ahead, ends := range map[time.Duration]bool{10 * time.Second: true, 2 * time.Hour: false} {
		synctest.Test(t, func(t *testing.T) {
			r, now := newIdleRig(), time.Now()
			r.export.Deadline, r.export.ExpiresAt, r.export.CrossedGap = base.Time(time.Hour), now.Add(time.Hour), true
			r.lastWalls = meta.WallClocks{Readings: []time.Time{now, now.Add(ahead)}, Voters: 3}
			must.Equal(t, "it ends with one of two clocks ahead by "+ahead.String(), r.endsWithin(time.Minute, one, two, three), ends)
		})
	}
}

// Node 2 may be dead and the partner gone, or it may be cut off with the partner asking it in vain. The others cannot tell which.
func TestASilentNodeThatAnExportNeverUsedDoesNotKeepItFromIdling(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newIdleRig()
		must.Equal(t, "it ends while in use", r.endsWithin(2*time.Second, one, two, threeInUse), false)
		must.Equal(t, "it ends before --dead-after", r.endsWithin(r.DeadAfter, one, three), false)
		must.Equal(t, "it ends", r.endsWithin(time.Hour, one, three), true)
	})
}

func TestANewLeaderCountsOnFromTheLoggedIdleTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		old := newIdleRig()
		old.export.Idle = time.Hour
		must.Equal(t, "it ends under the first leader", old.endsWithin(40*time.Minute, one, two, three), false)
		next := newIdleRig()
		next.export = old.export
		next.carryOn(old.countsToLog([]meta.Export{*old.export}, nil, idleSince))
		must.Equal(t, "it ends before its hour is up", next.endsWithin(20*time.Minute, one, two, three), false)
		must.Equal(t, "it ends soon after", next.endsWithin(idleStep+2*idleSlack, one, two, three), true)
	})
}

func TestAPartnerThatMovesToASilentNodeHasItsWholeIdleLimitAfterThat(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newIdleRig()
		r.export.Idle = time.Minute
		r.endsWithin(time.Second, one, two, threeInUse)
		r.endsWithin(40*time.Second, one, two, three)
		must.Equal(t, "it ends within both", r.endsWithin(r.DeadAfter+r.export.Idle, one, three), false)
		must.Equal(t, "it ends then", r.endsWithin(5*time.Second, one, three), true)
	})
}

func TestFailuresGiveAnUnusedExportOnlyOneMoreIdleLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newIdleRig()
		r.export.Idle = time.Minute
		endsAfterAFailure := func(within time.Duration) bool {
			must.Equal(t, "it ends while its node is down", r.endsWithin(time.Hour, one, two), false)
			next := newIdleRig()
			next.export = r.export
			next.carryOn(r.countsToLog([]meta.Export{*r.export}, nil, idleSince))
			r = next
			return r.endsWithin(within, one, two, three)
		}
		for _, use := range []func(){
			func() { r.record(&threeInUse) },
			func() { r.exports["e"].asked = r.presence.now(); endsAfterAFailure(0) }, // before its node could report it
			func() { r.record(&threeInUse) },
		} {
			use()
			must.Equal(t, "it ends within its limit", r.endsWithin(59*time.Second, one, two, three), false)
			must.Equal(t, "it ends within a second limit", endsAfterAFailure(20*time.Second) || endsAfterAFailure(40*time.Second), false)
		}
		must.Equal(t, "it ends then", endsAfterAFailure(10*time.Second), true)
	})
}
