package control

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

func TestANewLeaderSetsTheClock(t *testing.T) {
	const (
		logged = time.Hour // the last time in the log
		right  = 9 * logged
		year   = 365 * 24 * time.Hour
		ms     = time.Millisecond
		late   = settleTime + time.Second
		unset  = time.Duration(0)
	)
	// A report is what a node thinks the time was when the term began. It says so a while later.
	type report struct {
		node        base.NodeID
		began, when time.Duration
		counted     bool
	}
	guess := func(node base.NodeID, began, when time.Duration) []report {
		return []report{{node, began, when, false}, {node, began, when + ms, false}}
	}
	count := func(node base.NodeID, began, when time.Duration) []report {
		return []report{{node, began, when, true}, {node, began, when + ms, true}}
	}
	type all = [][]report
	for name, c := range map[string]struct {
		members     int
		reports     all
		want, doubt time.Duration // want is when the term began
	}{
		"a failover counts":                                        {3, all{count(1, logged+900*ms, ms), count(2, logged+901*ms, 200*ms)}, logged + 901*ms, 0},
		"a report that waited counts for nothing":                  {3, all{{{1, logged, ms, true}, {2, logged, ms, true}}, count(1, right, 5*ms), count(2, right, 5*ms)}, right, 0},
		"nor does a second copy of it":                             {3, all{{{1, logged, ms, true}, {1, logged - ms, 2 * ms, true}, {2, logged, ms, true}, {2, logged - ms, 2 * ms, true}}}, unset, 0},
		"a full outage counts":                                     {3, all{guess(1, right, ms), guess(2, right-ms, ms), guess(3, right, ms)}, right, 0},
		"a long one waits for the third node":                      {3, all{guess(1, right, ms), guess(2, right-ms, ms)}, unset, 0},
		"but not for long":                                         {3, all{guess(1, right, ms), guess(2, right-ms, ms), guess(1, right, late)}, right, 0},
		"and a short one does not":                                 {3, all{guess(1, logged+time.Minute, ms), guess(2, logged+time.Minute, ms)}, logged + time.Minute, 0},
		"however late the first report is":                         {3, all{guess(1, right, time.Minute), guess(2, right, time.Minute+9*ms), guess(3, right, time.Minute+9*ms)}, right, 0},
		"a fast clock is outvoted":                                 {3, all{guess(1, year, ms), guess(2, right, ms), guess(3, right, ms)}, right, 0},
		"a slow clock is outvoted":                                 {3, all{guess(1, 2*logged, ms), guess(2, right, ms), guess(3, right, ms)}, right, 0},
		"a count is followed, but may be of a frozen machine":      {3, all{guess(1, year, ms), count(2, right, ms)}, right, year - right},
		"a count that a guess confirms beats a fast guess":         {3, all{{{1, year, ms, false}, {3, right, ms, false}}, guess(1, year, ms), guess(3, right, ms), count(2, right, ms)}, right, 0},
		"one fast and one right guess, with the third node absent": {3, all{guess(1, year, ms), guess(2, right, ms), guess(2, right, late)}, right, year - right},
		"a count is followed against two guesses, in doubt":        {3, all{guess(1, year, ms), guess(2, year, ms), count(3, right, 9*ms)}, right, year - right},
		"a count beats a slow guess":                               {3, all{guess(1, 2*logged, ms), count(2, right, ms)}, right, 0},
		"two that were reset wait for a third":                     {3, all{guess(1, -year, ms), guess(2, -year, ms), count(3, right, 9*ms)}, right, 0},
		"a fast clock cannot second itself":                        {3, all{guess(1, year, ms), guess(1, year, 9*ms)}, unset, 0},
		"two that disagree wait for a third":                       {3, all{guess(1, 2*logged, ms), guess(2, right, ms)}, unset, 0},
		"and without it there is doubt":                            {3, all{guess(1, 2*logged, ms), guess(2, right, ms), guess(2, right, late)}, 2 * logged, 7 * logged},
		"a clock that stays alone is doubted":                      {3, all{guess(1, right, ms), guess(1, right, late)}, logged, 8 * logged},
		"of three that disagree, the middle":                       {3, all{guess(1, year, ms), guess(2, right, ms), guess(3, 2*logged, ms)}, right, 0},
		"two that have gone back outvote nothing":                  {3, all{guess(1, -year, ms), guess(2, -year, ms), guess(3, right, ms)}, logged, 8 * logged},
		"slow clocks never take the time back":                     {2, all{guess(1, ms, ms), guess(2, -year, ms)}, logged, meta.MostDoubt},
		"of the only two clocks, neither is dismissed":             {2, all{guess(1, 2*logged, ms), guess(2, right, ms)}, 2 * logged, 7 * logged},
		"a lone clock that went back shows nothing":                {1, all{guess(1, -year, ms)}, logged, meta.MostDoubt},
		"unless it is only a little out":                           {1, all{guess(1, logged-time.Second, ms)}, logged, 0},
		"a new cluster has nothing to doubt":                       {1, all{{{1, -ms, ms, false}, {1, -2 * ms, 2 * ms, false}}}, logged, 0},
		"it is set only once":                                      {5, all{guess(1, logged, ms), guess(2, logged, ms), guess(3, year, ms), guess(4, year, ms)}, logged, 0},
		"a lone member is believed":                                {1, all{guess(1, right, ms)}, right, 0},
		"nobody has spoken":                                        {3, nil, unset, 0},
	} {
		t.Run(name, func(t *testing.T) {
			var members []meta.Node
			for i := range c.members {
				members = append(members, meta.Node{ID: base.NodeID(i + 1)})
			}
			clock := clock{offset: base.Time(logged)}
			for _, r := range slices.Concat(c.reports...) {
				clock.hear(r.node, Reckoning{base.Time(r.began + r.when), r.counted}, r.when, members, c.members)
			}
			if c.want != unset {
				c.want += time.Minute
			}
			must.Equal(t, "the time, a minute into the term", time.Duration(clock.at(time.Minute)), c.want)
			must.Equal(t, "the doubt", cmp.Or(clock.doubt, new(meta.Doubt)).By, c.doubt)
		})
	}
}

// settledBy returns the clock of a term in which nodes 1 and 2 of three have reported, and the last time in the log is zero.
func settledBy(standing *meta.Doubt, reckonings ...Reckoning) clock {
	c := clock{standing: standing}
	for _, when := range []time.Duration{1, 2, settleTime + time.Second} {
		for i, r := range reckonings {
			c.hear(base.NodeID(i+1), Reckoning{r.Time.Add(when), r.Counted}, when, []meta.Node{{ID: 1}, {ID: 2}, {ID: 3}}, 3)
		}
	}
	return c
}

func TestAWitnessThatReturnsInAnotherTermRaisesNoSecondDoubt(t *testing.T) {
	standing := &meta.Doubt{By: time.Hour, Absent: []base.NodeID{2}}
	for _, counted := range []bool{true, false} {
		must.Equal(t, "the doubt", settledBy(standing, Reckoning{0, counted}, Reckoning{Time: base.Time(time.Hour)}).doubt, nil)
		must.Equal(t, "if it is further ahead", settledBy(standing, Reckoning{0, counted}, Reckoning{Time: base.Time(3 * time.Hour)}).doubt.By, 2*time.Hour)
	}
}

func TestANewLeaderTakesTheStandingDoubtFromTheCatalog(t *testing.T) {
	raisesADoubt := func(standing *meta.Doubt) bool {
		r := newLeaderRig(t)
		r.mu.Lock()
		defer r.mu.Unlock()
		r.clock = clock{}
		catalog := &meta.Catalog{Nodes: []meta.Node{{ID: 1}, {ID: 2}}, Doubt: standing}
		for _, when := range []base.Time{1, 2} {
			r.timeFor(&Heartbeat{Node: 2, Clock: Reckoning{when.Add(time.Hour), false}}, catalog, 0)
			r.timeFor(&Heartbeat{Node: 1, Clock: Reckoning{when, true}}, catalog, 0)
		}
		must.Equal(t, "the clock is set", r.clock.settled, true)
		return r.clock.doubt != nil
	}
	must.Equal(t, "with none", raisesADoubt(nil), true)
	must.Equal(t, "with one that awaits the node", raisesADoubt(&meta.Doubt{By: 2 * time.Hour, Absent: []base.NodeID{2}}), false)
}

func TestADoubtSaysWhetherASecondClockHasShownTheOutage(t *testing.T) {
	high := Reckoning{Time: base.Time(time.Hour)}
	must.Equal(t, "alone", settledBy(nil, high).doubt.Lone, true)
	must.Equal(t, "with one that is behind the log", settledBy(nil, high, Reckoning{Time: -high.Time}).doubt.Lone, true)
	must.Equal(t, "with a lower one", settledBy(nil, high, Reckoning{Time: high.Time / 2}).doubt.Lone, false)
}

func TestADoubtSaysWhetherANodeHasCountedThroughTheGap(t *testing.T) {
	for _, counted := range []bool{true, false} {
		must.Equal(t, "counted", settledBy(nil, Reckoning{0, counted}, Reckoning{Time: base.Time(time.Hour)}).doubt.Counted, counted)
	}
}
