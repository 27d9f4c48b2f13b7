package control

import (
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
		ms     = time.Millisecond
		late   = settleTime + time.Second
		unset  = time.Duration(0)
		era    = 7
	)
	// A report is what a node says a while into the term.
	type report struct {
		node base.NodeID
		says Reckoning
		when time.Duration
	}
	// twice gives the reports of a node by whose count the term began at some time.
	twice := func(running bool, era uint32) func(base.NodeID, time.Duration, time.Duration) []report {
		return func(node base.NodeID, began, when time.Duration) []report {
			return []report{{node, Reckoning{base.Time(began + when), era, running}, when}, {node, Reckoning{base.Time(began + when + ms), era, running}, when + ms}}
		}
	}
	ran, restarted, leftOut := twice(true, era), twice(false, era), twice(true, era-1)
	rebooted := func(node base.NodeID, when time.Duration) []report {
		return []report{{node: node, when: when}, {node: node, when: when}}
	}
	waited := func(node base.NodeID) []report { return ran(node, logged, ms)[:1] }
	type all = [][]report
	for name, c := range map[string]struct {
		voters  int
		reports all
		want    time.Duration // when the term began
		gap     meta.Gap
	}{
		"a failover counts":                       {3, all{ran(1, logged+900*ms, ms), ran(2, logged+901*ms, 200*ms)}, logged + 901*ms, meta.NoGap},
		"a report that waited counts for nothing": {3, all{waited(1), waited(2), ran(1, right, 5*ms), ran(2, right, 5*ms)}, right, meta.NoGap},
		"nor does a second copy of it":            {3, all{waited(1), waited(1), waited(2), waited(2)}, unset, meta.NoGap},
		"a voter that rebooted is not needed":     {3, all{rebooted(1, ms), ran(2, right, ms), ran(3, right, 9*ms)}, right, meta.NoGap},
		"only voters count":                       {3, all{ran(1, right, ms), ran(4, right, ms)}, unset, meta.NoGap},
		"a power cut is left out":                 {3, all{rebooted(1, ms), rebooted(2, ms), rebooted(3, ms)}, logged, meta.Uncounted},
		"an absent voter is waited for":           {3, all{rebooted(1, time.Minute), ran(2, right, time.Minute)}, unset, meta.NoGap},
		"but not for long":                        {3, all{rebooted(1, ms), ran(2, right, ms), rebooted(1, late)}, logged, meta.Uncounted},
		"a minority's count is not followed":      {5, all{ran(1, right, ms), ran(2, right, ms), rebooted(3, ms), rebooted(3, late)}, logged, meta.Uncounted},
		"nor are counts from an earlier era":      {3, all{leftOut(1, right, ms), leftOut(2, right, ms), rebooted(3, ms)}, logged, meta.Uncounted},
		"machines count while their nodes do not": {3, all{restarted(1, right, ms), restarted(2, right, ms), rebooted(3, ms)}, right, meta.PartlyCounted},
		"one frozen machine is outvoted":          {3, all{ran(1, logged, ms), ran(2, right, ms), ran(3, right, ms)}, right, meta.NoGap},
		"two are followed, but not trusted":       {3, all{ran(3, right, ms), ran(1, 2*logged, ms), ran(2, 2*logged, ms)}, 2 * logged, meta.Uncounted},
		"the time never goes back":                {1, all{restarted(1, ms, ms)}, logged, meta.PartlyCounted},
		"it is set only once":                     {3, all{ran(1, logged, ms), ran(2, logged, ms), ran(3, right, ms)}, logged, meta.NoGap},
		"nobody has spoken":                       {3, nil, unset, meta.NoGap},
	} {
		t.Run(name, func(t *testing.T) {
			clock, voters := clock{offset: base.Time(logged)}, []base.NodeID{1, 2, 3, 4, 5}[:c.voters]
			for _, r := range slices.Concat(c.reports...) {
				clock.hear(r.node, r.says, r.when, voters, era)
			}
			if c.want != unset {
				c.want += time.Minute
			}
			must.Equal(t, "the time, a minute into the term", time.Duration(clock.at(time.Minute)), c.want)
			must.Equal(t, "the gap", clock.gap, c.gap)
		})
	}
}

func TestASuspensionOfTheLeadersMachineMovesTheWallClocksOn(t *testing.T) {
	r := newLeaderRig(t)
	before := r.voterClocks().Passed()
	r.nodes[1].wallAt -= time.Hour
	must.Equal(t, "how far", r.voterClocks().Passed().Sub(before).Truncate(time.Minute), time.Hour)
}
