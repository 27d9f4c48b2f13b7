package identity

import (
	"maps"
	"slices"
	"testing"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/rigs/quick"
)

// This file searches every order in which the processes of three nodes, and of their copies, can start, die and hear each other.

// disk is a folder, and the process that runs on it.
type disk struct {
	node    base.NodeID
	at      string // where its process starts
	home    string
	lineage Lineage
	roster  Roster
	hasRun  bool // which changes its Seq
	phase   phase
}

type phase uint8

const (
	stopped phase = iota
	asking
	running
)

type world []disk

// key leaves out what follows from the rest.
func (w world) key() (key [5]diskKey) {
	for i, d := range w {
		key[i] = diskKey{d.home, d.lineage.Name, d.hasRun, d.phase}
	}
	return key
}

type diskKey struct {
	home    string
	lineage uint32
	hasRun  bool
	phase   phase
}

func (w world) report(i int) Report {
	d := w[i]
	r := starting(d.node, d.roster)
	r.Process, r.Addr, r.Moving, r.Lineage, r.Running = uint64(i+1), d.at, d.at != d.home, d.lineage, d.phase == running
	r.Reached = d.at != "typo"
	if d.hasRun {
		r.Seq += uint64(i + 1)
	}
	for _, o := range w {
		r.Serving = r.Serving || r.Running && o.phase == running && o.node != d.node && o.lineage.Name == d.lineage.Name
		if o.at[:3] == d.at[:3] {
			r.Join = append(r.Join, o.at)
		}
	}
	return r
}

// ask returns the world after a round in which a process heard the others that a mask names.
func (w world) ask(i int, mask uint) world {
	answers := Answers{}
	for j := range w {
		if mask&(1<<j) != 0 && w[j].phase != stopped {
			answers[w[j].at] = w.report(j)
		}
	}
	next := slices.Clone(w)
	d := &next[i]
	switch v := Start(with(selfOf(w.report(i)), func(s *Self) { s.Fresh = uint32(10*len(d.lineage.Ancestors)) + uint32(d.node) }), answers); v.Action {
	case Run:
		d.phase, d.home, d.hasRun = running, d.at, true
	case Move:
		d.home, d.lineage, d.roster = d.at, v.Lineage, *v.Roster
	case Exit:
		d.phase = stopped
	case Wait, Restart, Rebuild:
	}
	return next
}

// search calls check with every step between the worlds that can follow the first.
func search(first world, hears func(asker, other int) bool, check func(before, after world)) []world {
	seen := map[[5]diskKey]world{first.key(): first}
	for queue := []world{first}; len(queue) > 0; queue = queue[1:] {
		w := queue[0]
		visit := func(next world) {
			check(w, next)
			if seen[next.key()] == nil {
				seen[next.key()], queue = next, append(queue, next)
			}
		}
		for i, d := range w {
			toggled := slices.Clone(w)
			toggled[i].phase = stopped
			if d.phase == stopped {
				toggled[i].phase = asking
			}
			visit(toggled)
			var audible uint
			for j := range w {
				if j != i && w[j].phase != stopped && hears(i, j) {
					audible |= 1 << j
				}
			}
			for mask := audible; d.phase == asking; mask = (mask - 1) & audible {
				visit(w.ask(i, mask))
				if mask == 0 {
					break
				}
			}
		}
	}
	return slices.Collect(maps.Values(seen))
}

// settle starts only some of a world's folders, lets them all hear each other, and returns the lineages that they run in.
func (w world) settle(first, count int) (lineages []uint32) {
	w = slices.Clone(w[first : first+count])
	for i := range w {
		w[i].phase = asking
	}
	for range 4 {
		for i := range w {
			if w[i].phase == asking {
				w = w.ask(i, ^uint(1<<i))
			}
		}
	}
	for _, d := range w {
		if d.phase == running {
			lineages = append(lineages, d.lineage.Name)
		}
	}
	return lineages
}

func disksAt(addr func(base.NodeID) string) (w world) {
	for _, m := range three.Members {
		w = append(w, disk{node: m.ID, at: addr(m.ID), home: m.Addr, roster: three})
	}
	return w
}

// The originals may run at any time, and hear the clones. The clones hear no original before they have moved.
func TestACloneTakesOneNewLineageAndLeavesItsOriginalAlone(t *testing.T) {
	const originals = 2
	hears := func(asker, other int) bool { return asker < originals || other >= originals }
	worlds := search(append(disksAt(oldAddr)[:originals], disksAt(newAddr)...), hears, func(before, after world) {
		for i, d := range after {
			if isOriginal := i < originals; (isOriginal || d.phase == running) && isOriginal != (d.lineage.Name == 0) {
				t.Fatalf("%v leads to %v", before, after)
			}
		}
	})
	for _, w := range worlds {
		if old, cloned := w.settle(0, originals), w.settle(originals, 3); !slices.Equal(old, []uint32{0, 0}) || !slices.Equal(cloned, []uint32{1, 1, 1}) {
			t.Fatalf("after %v, the originals run in the lineages %v, and the clones in %v", w, old, cloned)
		}
	}
	t.Logf("%d states", len(worlds))
}

// A copy that hears a running original takes its own original's place. Even so, no folder changes its lineage once it has run in another.
func TestNoFolderThatHasRunWithTheOriginalsEntersAClone(t *testing.T) {
	quick.SkipUnlessLong(t)
	first := slices.Concat(disksAt(oldAddr)[1:], disksAt(newAddr))
	worlds := search(first, func(int, int) bool { return true }, func(before, after world) {
		for i, d := range after {
			if d.lineage.Name != before[i].lineage.Name && before[i].hasRun {
				t.Fatalf("%v leads to %v", before, after)
			}
		}
	})
	t.Logf("%d states", len(worlds))
}

func TestMistypedAddressesLeaveNoTrace(t *testing.T) {
	for mistyped := 1; mistyped < 8; mistyped++ {
		first := disksAt(newAddr)
		for i := range first {
			if mistyped&(1<<i) != 0 {
				first[i].at = "typo"
			}
		}
		search(first, func(int, int) bool { return true }, func(_, after world) {
			for _, d := range after {
				if d.home != oldAddr(d.node) || d.lineage.Name != 0 || d.hasRun {
					t.Fatalf("%v leads to %v", first, after)
				}
			}
		})
	}
}

func TestANodeThatAMoveLeftOutFollowsOnlyIfItHeldNothingAndHasNotRunSince(t *testing.T) {
	moveAgain := func(p *Report) {
		p.Lineage = Lineage{Name: 8, Ancestors: []uint32{0, 7}, Movers: []Mover{{1, 80}, {2, 90}, {3, 110}}, Earlier: p.Lineage.moves()}
	}
	for name, c := range map[string]struct {
		change func(self *Self, peer *Report)
		want   Action
	}{
		"it slept through the move":                       {func(*Self, *Report) {}, Move},
		"it has heard the original since":                 {func(s *Self, _ *Report) { s.Marks[2]++ }, Wait},
		"it is at its old address":                        {func(s *Self, _ *Report) { s.Addr, s.Moving = oldAddr(4), false }, Wait},
		"it holds something":                              {func(_ *Self, p *Report) { p.Empty = nil }, Wait},
		"it was given up":                                 {func(_ *Self, p *Report) { p.Roster.Members[3].Lost = true }, Wait},
		"another of its logs was moved":                   {func(_ *Self, p *Report) { p.Lineage.Movers[2].Node = 4 }, Wait},
		"it slept through two moves":                      {func(_ *Self, p *Report) { moveAgain(p) }, Move},
		"it ran between two moves":                        {func(s *Self, p *Report) { s.Marks[2]++; moveAgain(p) }, Wait},
		"the first of two moves took another of its logs": {func(_ *Self, p *Report) { p.Lineage.Movers[2].Node = 4; moveAgain(p) }, Wait},
		"the second did":                                  {func(_ *Self, p *Report) { moveAgain(p); p.Lineage.Movers[2].Node = 4 }, Wait},
		"the first of two moves is not on record":         {func(_ *Self, p *Report) { p.Lineage.Ancestors = []uint32{0, 6} }, Wait},
	} {
		self, peer := selfOf(starting(4, rosterOf(1, 2, 3, 4))), serving(1, rosterOf(1, 2, 3, 4))
		peer.Addr, peer.Empty = newAddr(1), []base.NodeID{4}
		peer.Lineage = Lineage{Name: 7, Ancestors: []uint32{0}, Movers: []Mover{{1, 50}, {2, 60}, {3, 70}}}
		self.Addr, self.Moving, self.Join, self.Marks = newAddr(4), true, []string{peer.Addr}, map[base.NodeID]uint64{1: 40, 2: 60}
		c.change(&self, &peer)
		must.Equal(t, name, Start(self, answersOf(peer)).Action, c.want)
	}
}
