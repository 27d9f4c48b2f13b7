package meta

import (
	"os"
	"slices"
	"testing"
)

// This file tries every order of the steps of a retirement, among writes, retries, a pin, splits, moves and both kinds of recovery.
// A Raft group is one machine here. No old range ever goes away, and any may be sent anything at any time, which stands for stale routes,
// late messages, observers and old disks. The meta leader keeps nothing between steps, which stands for its crashes.

// retirementRule is one that the protocol needs. The model finds what goes wrong without each.
type retirementRule string

const (
	freezesOnlyVacant    retirementRule = "only a range with no row, lock, outcome or history freezes"
	freezesOnlyFinished  retirementRule = "a range freezes only if the meta group has finished its pins"
	frozenTakesNoWrite   retirementRule = "a frozen range takes no write, and serves no read"
	frozenTakesNoPin     retirementRule = "a frozen range takes no pin"
	frozenKeepsMembers   retirementRule = "a frozen range neither splits nor moves"
	successorTakesPins   retirementRule = "a successor takes over the pins"
	succeedsOnlyOnce     retirementRule = "a range has no successor once the map has a later one"
	recoversOnlyPlanned  retirementRule = "a recovery replaces only the ranges that it was planned for"
	refoundKeepsFounding retirementRule = "a recovered meta group enters its catalog's successors in the map"
)

type keySet uint8 // of two keys

type modelPin uint8

const (
	noPin modelPin = iota
	pinArmed
	pinCut // at a range: ready
	pinFinished
	pinEnded
)

type modelRange struct {
	keys, rows, locks, outcomes, history keySet
	generation                           uint8
	frozen, pending, stopped             bool // a pending one is only in the catalog, and a stopped one has been recovered
	pin                                  modelPin
	pinned                               keySet // the rows at the pin
}

type mapEntry struct{ slot, generation uint8 }

type retirementState struct {
	ranges [5]modelRange
	count  uint8
	entry  [2]mapEntry
	pin    modelPin
	armed  keySet
	sealed keySet
	plan   uint8 // one more than the slot of a range that is to be recovered

	rows, locks, outcomes, pinned keySet // as clients know them
	changes, recoveries, attempts uint8  // so far
	wrong                         string
}

type retirementModel struct {
	without          retirementRule
	attempts, ranges uint8 // at most
}

func (m retirementModel) has(r retirementRule) bool { return m.without != r }

func (m retirementModel) serves(r modelRange) bool {
	return !r.pending && !r.stopped && (!r.frozen || !m.has(frozenTakesNoWrite))
}

func (s *retirementState) add(r modelRange) uint8 {
	s.ranges[s.count] = r
	s.count++
	return s.count - 1
}

func (s *retirementState) report(slot uint8) {
	r := s.ranges[slot]
	for k := range s.entry {
		if r.keys&(1<<k) != 0 && s.entry[k].generation >= r.generation {
			return
		}
	}
	for k := range s.entry {
		if r.keys&(1<<k) != 0 {
			s.entry[k] = mapEntry{slot, r.generation}
		}
	}
}

type retirementStep func(event string, change func(*retirementState))

func (m retirementModel) steps(s retirementState, yield func(string, retirementState)) {
	step := func(event string, change func(*retirementState)) {
		next := s
		change(&next)
		yield(event, next)
	}
	for i := range s.count {
		at := func(event string, change func(*retirementState)) { step(event+" "+"012345"[i:i+1], change) }
		if s.ranges[i].pending {
			at("found", func(s *retirementState) { s.ranges[i].pending = false })
		} else if !s.ranges[i].stopped {
			at("report", func(s *retirementState) { s.report(i) })
			m.clientSteps(s, i, at)
			m.pinSteps(s, i, at)
			m.shapeSteps(s, i, at)
		}
	}
	switch {
	case s.pin == noPin:
		step("open a pin", func(s *retirementState) { s.pin = pinArmed })
	case s.pin == pinArmed && s.armed == 3:
		step("cut", func(s *retirementState) { s.pin, s.pinned = pinCut, s.rows })
	case s.pin == pinCut && s.sealed == 3:
		step("finish the pin", func(s *retirementState) { s.pin = pinFinished })
	}
	m.recoverySteps(s, step)
}

func (m retirementModel) clientSteps(s retirementState, i uint8, step retirementStep) {
	for key := keySet(1); key <= 2 && m.serves(s.ranges[i]); key++ {
		switch r := s.ranges[i]; {
		case r.keys&key == 0:
		case r.locks&key != 0:
			step("commit", func(s *retirementState) {
				r := &s.ranges[i]
				if r.pin != noPin && s.pin >= pinCut {
					r.history |= r.pinned & key
				} else {
					r.pinned = r.pinned&^key | ^r.rows&key
				}
				r.rows, r.locks, r.outcomes = r.rows^key, r.locks&^key, r.outcomes|key
				s.rows, s.locks, s.outcomes = s.rows^key, s.locks&^key, s.outcomes|key
			})
			step("abort", func(s *retirementState) { s.ranges[i].locks &^= key; s.locks &^= key })
		case r.outcomes&key != 0:
			step("drop an outcome", func(s *retirementState) { s.ranges[i].outcomes &^= key; s.outcomes &^= key })
		case s.attempts < m.attempts:
			step("prepare", func(s *retirementState) { s.ranges[i].locks |= key; s.locks |= key; s.attempts++ })
		}
	}
}

func (m retirementModel) pinSteps(s retirementState, i uint8, step retirementStep) {
	switch r := s.ranges[i]; {
	case r.frozen && m.has(frozenTakesNoPin):
	case s.pin == pinArmed:
		step("arm", func(s *retirementState) { s.ranges[i].pin = pinArmed; s.armed |= r.keys })
	case s.pin == pinCut && r.pin == noPin:
		step("seal", func(s *retirementState) { s.wrong = "a range has missed a pin" })
	case s.pin == pinCut:
		step("seal", func(s *retirementState) { s.ranges[i].pin = pinCut; s.sealed |= r.keys })
	}
}

func (m retirementModel) shapeSteps(s retirementState, i uint8, step retirementStep) {
	r, room := s.ranges[i], s.count < m.ranges
	if s.changes < 2 && (!r.frozen || !m.has(frozenKeepsMembers)) {
		step("move", func(s *retirementState) { s.ranges[i].generation++; s.changes++ })
		if r.keys == 3 && r.pin != pinArmed && room {
			step("split", func(s *retirementState) {
				half := func(k keySet) modelRange {
					h := r
					h.keys, h.rows, h.locks, h.outcomes, h.history, h.pinned = k, r.rows&k, r.locks&k, r.outcomes&k, r.history&k, r.pinned&k
					h.generation++
					return h
				}
				s.ranges[i], s.changes = half(1), s.changes+1
				s.add(half(2))
			})
		}
	}
	vacant := r.rows|r.locks|r.outcomes|r.history == 0 || !m.has(freezesOnlyVacant)
	if !r.frozen && vacant && (r.pin == noPin || s.pin >= pinFinished || !m.has(freezesOnlyFinished)) {
		step("freeze", func(s *retirementState) { s.ranges[i].frozen = true; s.ranges[i].generation++ })
	}
	if r.frozen && room {
		step("replace", func(s *retirementState) { m.succeed(s, r) })
		for _, next := range s.ranges[:s.count] {
			if next.frozen && r.keys == 1 && next.keys == 2 && next.pin == r.pin {
				step("replace with its neighbour", func(s *retirementState) { m.succeed(s, r, next) })
			}
		}
	}
}

func (m retirementModel) succeed(s *retirementState, run ...modelRange) {
	successor := modelRange{pending: true}
	for _, r := range run {
		for k, e := range s.entry {
			if r.keys&(1<<k) != 0 && e.generation > r.generation && m.has(succeedsOnlyOnce) {
				return
			}
		}
		successor.keys, successor.generation = successor.keys|r.keys, max(successor.generation, r.generation+1)
	}
	if m.has(successorTakesPins) && run[0].pin == pinCut {
		successor.pin = run[0].pin
	}
	s.report(s.add(successor))
}

func (m retirementModel) recoverySteps(s retirementState, step retirementStep) {
	if s.recoveries > 0 {
		return
	}
	step("recover the meta group", func(s *retirementState) {
		s.entry, s.pin, s.recoveries = [2]mapEntry{}, pinEnded, 1
		for generation := range uint8(16) {
			for i, r := range s.ranges[:s.count] {
				if r.generation == generation && (!r.pending || m.has(refoundKeepsFounding)) {
					s.report(uint8(i))
				}
			}
		}
	})
	if s.plan == 0 {
		for _, e := range s.entry {
			if lost := s.ranges[e.slot]; lost.frozen { // the recovery of any other range is modelled in package recovery
				step("plan a recovery", func(s *retirementState) { s.plan = e.slot + 1 })
			}
		}
		return
	}
	lost := s.ranges[s.plan-1]
	for k, e := range s.entry {
		if lost.keys&(1<<k) != 0 && e.slot != s.plan-1 && m.has(recoversOnlyPlanned) || s.count == m.ranges {
			return
		}
	}
	step("recover", func(s *retirementState) {
		for i := range s.ranges[:s.count] {
			r := &s.ranges[i]
			r.stopped = r.keys&-r.keys&lost.keys != 0
		}
		s.pin, s.recoveries = pinEnded, 1
		s.report(s.add(modelRange{keys: lost.keys, generation: 100}))
	})
}

// fault says what is wrong with a state.
func (m retirementModel) fault(s retirementState) string {
	var served, promised keySet
	for i, r := range s.ranges[:s.count] {
		if s.pin == pinFinished && r.pin == pinCut && r.pinned != s.pinned&r.keys {
			return "an instant has changed"
		}
		replaceable := r.frozen && !r.stopped
		for k, e := range s.entry {
			replaceable = replaceable && (r.keys&(1<<k) == 0 || e.generation <= r.generation)
			if r.keys&(1<<k) != 0 && int(e.slot) == i && r.frozen && served&r.keys != 0 {
				return "the map has a frozen range in place of a live one"
			}
		}
		if replaceable {
			promised |= r.keys
		}
		if !m.serves(r) && (!r.pending || r.stopped) {
			continue
		}
		switch {
		case served&r.keys != 0:
			return "two ranges have one key"
		case r.rows != s.rows&r.keys || r.locks != s.locks&r.keys || r.outcomes != s.outcomes&r.keys:
			return "a row, a lock or an outcome is lost"
		case s.pin == pinFinished && r.pin != pinCut:
			return "an export has lost its instant"
		}
		served |= r.keys
	}
	if served|promised != 3 {
		return "some key will never have a range"
	}
	return s.wrong
}

// shortestFault returns how many states a model has, and the shortest way to a wrong one if there is one.
func shortestFault[S comparable](first S, steps func(S, func(string, S)), fault func(S) string) (states int, way []string) {
	type visit struct {
		state S
		from  int
		event string
	}
	visits, seen := []visit{{state: first}}, map[S]bool{first: true}
	for i := 0; i < len(visits); i++ {
		if wrong := fault(visits[i].state); wrong != "" {
			for way = []string{wrong}; i != 0; i = visits[i].from {
				way = append(way, visits[i].event)
			}
			slices.Reverse(way)
			break
		}
		steps(visits[i].state, func(event string, next S) {
			if !seen[next] {
				seen[next], visits = true, append(visits, visit{next, i, event})
			}
		})
	}
	return len(visits), way
}

func TestEveryOrderOfARetirement(t *testing.T) {
	for _, rule := range []retirementRule{
		"", freezesOnlyVacant, freezesOnlyFinished, frozenTakesNoWrite, frozenTakesNoPin, frozenKeepsMembers,
		successorTakesPins, succeedsOnlyOnce, recoversOnlyPlanned, refoundKeepsFounding,
	} {
		var first retirementState
		first.report(first.add(modelRange{keys: 3, generation: 1}))
		m := retirementModel{rule, 1, 4}
		if rule == "" && os.Getenv("TIDEMARK_LONG_TESTS") != "" {
			m.attempts, m.ranges = 2, 5
		}
		states, way := shortestFault(first, m.steps, m.fault)
		t.Logf("without %q: %d states, %q", rule, states, way)
		if (way == nil) != (rule == "") {
			t.Errorf("without %q, the way to a fault is %q", rule, way)
		}
	}
}

// trustState is one node, which may hold a range, its successor, and that one's right half, which has the first range's keys.
// A replica that begins confirmed must have voted in no earlier run.
type trustState struct {
	made         uint8 // how many of the three exist
	has, voted   keySet
	earlier      keySet // voted in earlier runs
	spans        keySet // of the replicas that were confirmed in this run
	heard, after uint8  // whether this run has had a catalog, and how many successors that counted
	whole        bool   // the successor was confirmed before it split
	wrong        bool
}

func (s trustState) steps(byFounding bool, yield func(string, trustState)) {
	const old, successor, half = 1, 2, 4
	step := func(event string, change func(*trustState)) {
		next := s
		change(&next)
		yield(event, next)
	}
	step("make the next range", func(s *trustState) { s.made = min(s.made+1, 3) })
	for image := range keySet(1 << s.made) {
		step("restart on some image", func(s *trustState) {
			*s = trustState{made: s.made, has: image & s.voted, voted: s.voted, earlier: s.voted}
		})
	}
	if s.heard == 0 {
		step("hear the catalog", func(s *trustState) { s.heard, s.after = 1, min(s.made-1, 1) })
	}
	for i := range s.made {
		r := keySet(1) << i
		if s.has&r != 0 {
			step("confirm", func(s *trustState) { s.spans, s.whole = s.spans|r, s.whole || r == successor && s.made == 2 })
			continue
		}
		step("install", func(s *trustState) {
			covered := r != old && (s.heard == 1 && s.after == 0 || s.whole) || r == half && s.spans&old != 0 && !byFounding
			s.has, s.voted, s.wrong = r, s.voted|r, covered && s.earlier&^s.spans&r != 0
		})
	}
}

func TestAnOldDiskIsNotTrustedForASuccessor(t *testing.T) {
	for _, byFounding := range []bool{true, false} {
		steps := func(s trustState, yield func(string, trustState)) { s.steps(byFounding, yield) }
		states, way := shortestFault(trustState{made: 1}, steps, func(s trustState) string { return map[bool]string{true: "a forgotten vote counts"}[s.wrong] })
		t.Logf("%d states, %q", states, way)
		if (way == nil) != byFounding {
			t.Errorf("with trust by founding %v, the way to a fault is %q", byFounding, way)
		}
	}
}
