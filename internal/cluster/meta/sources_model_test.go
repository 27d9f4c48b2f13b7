package meta

import (
	"os"
	"slices"
	"testing"
)

// This is an exhaustive model of a source. Its transactions are numbered from one, which is the first copy, and set rows to their numbers, each at the time of its number.
// The second sets one of the two rows, and the others both. A second follower may take over at any moment, and the first one's last request may come at any time after that.
// A follower may give up on any request, which can then arrive at any later time. A change of the meta leader is a delay here, since all that the protocol keeps is logged.

type sourceRule string

const (
	checksFollower  sourceRule = "only the present follower writes"
	checksStep      sourceRule = "a step ends the turns before it"
	keepsReach      sourceRule = "the tables are not whole before the furthest write"
	notesAtCut      sourceRule = "an instant has the position of its cut"
	abortsBelowCut  sourceRule = "a write with a timestamp from before a cut is not logged after it"
	holdsThePresent sourceRule = "the follower's pin is of the present position"
	stopsAtDue      sourceRule = "no write passes a scheduled time"
	datesWholeness  sourceRule = "a scan from before the end of a split is refused"
	releasesWhole   sourceRule = "only whole tables are released"
	abandonsPins    sourceRule = "a release abandons the pins under way"
)

const (
	lastTransaction = 3
	scheduledAt     = 2
	lastStep        = 3
)

type twoRows [2]uint8

var rowsAfter = [lastTransaction + 1]twoRows{1: {1, 1}, 2: {2, 1}, 3: {3, 3}}

func (r twoRows) areAt(position uint8) bool { return position > 0 && r == rowsAfter[position] }

func (r twoRows) areTorn() bool { return !slices.Contains(rowsAfter[1:], r) }

type requestKind uint8

const (
	noRequest   requestKind = iota
	wholeWrite              // both rows and the position
	splitStep               // up to a position
	rowWrite                // one row
	closingStep             // only the position
)

type followerRequest struct {
	kind        requestKind
	step, value uint8
	row         uint8
	early       bool // its timestamp is from before the cut of the pin that is under way
}

type modelFollower struct {
	running         bool
	step, at        uint8 // at is how far it has read
	upTo            uint8 // of the split that it is in, or zero
	wrote           [2]bool
	awaited, strays followerRequest
}

type modelInstant struct {
	live     bool
	rows     twoRows
	position uint8 // zero if the rows were not whole
}

type sourceWorld struct {
	rows                  twoRows
	follower, step        uint8 // follower is one more than the index of the present one
	position, reach       uint8
	whole, fired          bool
	released              bool
	pin, hold, scan       modelInstant
	scanIsFromBeforeWhole bool
	followers             [2]modelFollower
}

// sourceSearch explores the worlds without one rule.
type sourceSearch struct {
	without sourceRule
	broken  string
	reached map[string]bool
	next    []sourceWorld
}

func (s *sourceSearch) require(promise string, holds bool) {
	s.reached[promise] = true
	if !holds {
		s.broken = promise
	}
}

func (s *sourceSearch) try(w sourceWorld, enabled bool, step func(*sourceWorld)) {
	if enabled {
		step(&w)
		s.require("whole rows are at their position", !w.whole || w.rows.areAt(w.position))
		s.require("a scheduled time is not passed without its snapshot", w.fired || w.position <= scheduledAt || w.released)
		s.next = append(s.next, w)
	}
}

func (s *sourceSearch) expandCluster(w sourceWorld) {
	s.try(w, !w.pin.live, func(n *sourceWorld) {
		n.pin = modelInstant{live: true, rows: n.rows}
		if n.whole {
			n.pin.position = n.position
		}
		for i := range n.followers {
			for _, r := range []*followerRequest{&n.followers[i].awaited, &n.followers[i].strays} {
				r.early = r.kind == wholeWrite || r.kind == rowWrite
			}
		}
	})
	pin := w.pin
	if s.without == notesAtCut && w.whole {
		pin.position = w.position
	}
	// An export, a named snapshot and a backup's part are all granted in this way.
	switch {
	case w.released && pin.live:
		s.require("a released table is exported whole", !pin.rows.areTorn())
	case !w.whole && w.hold.live:
		s.require("the follower's pin has the last whole state", w.hold.rows.areAt(w.position) && w.hold.position == w.position)
	case w.whole && pin.position != 0:
		s.require("a new instant is a state of the source", pin.rows.areAt(pin.position))
	}
	s.try(w, w.pin.live, (*sourceWorld).endPin)
	s.try(w, w.whole && pin.live && pin.position == scheduledAt && !w.fired, func(n *sourceWorld) {
		s.require("a scheduled snapshot has just the transactions up to its time", pin.rows.areAt(scheduledAt))
		n.fired = true
	})
	s.try(w, w.whole && pin.live && pin.position != 0 && (pin.position == w.position || s.without == holdsThePresent), func(n *sourceWorld) { n.hold = pin })
	s.try(w, w.hold.live, func(n *sourceWorld) { n.hold = modelInstant{} }) // its lease, or its budget
	s.try(w, !w.scan.live && w.rows.areTorn(), func(n *sourceWorld) { n.scan = modelInstant{live: true} })
	s.require("a scan sees whole rows", !w.scan.live || !w.whole || w.scanIsFromBeforeWhole && s.without != datesWholeness)
	s.try(w, !w.released && w.follower != 0 && (w.whole || s.without == releasesWhole), func(n *sourceWorld) {
		s.require("released rows are whole", n.rows.areAt(n.position))
		n.released, n.follower, n.hold = true, 0, modelInstant{}
		if s.without != abandonsPins {
			n.endPin()
		}
	})
}

func (w *sourceWorld) endPin() {
	w.pin = modelInstant{}
	for i := range w.followers {
		w.followers[i].awaited.early, w.followers[i].strays.early = false, false
	}
}

func (s *sourceSearch) expandFollower(w sourceWorld, i int) {
	f, id := w.followers[i], uint8(i+1)
	send := func(enabled bool, r followerRequest) {
		s.try(w, enabled && f.running && f.awaited.kind == noRequest && r.step <= lastStep, func(n *sourceWorld) { n.followers[i].awaited = r })
	}
	s.try(w, !w.released && w.follower == id-1, func(n *sourceWorld) {
		n.followers[0] = modelFollower{strays: n.followers[0].awaited}
		n.follower, n.step, n.followers[i] = id, 0, modelFollower{running: true, at: n.position}
	})
	s.try(w, f.running && w.follower == id && f.step < lastStep-1 && f.strays.kind == noRequest, func(n *sourceWorld) { // it resumes
		step := max(f.step, f.awaited.step) + 1
		n.step, n.followers[i] = step, modelFollower{running: true, step: step, at: n.position, strays: f.awaited}
	})
	more, inSplit := f.at < lastTransaction, f.upTo != 0
	send(more && !inSplit, followerRequest{kind: wholeWrite, step: f.step + 1, value: f.at + 1})
	send(more && !inSplit, followerRequest{kind: splitStep, step: f.step + 1, value: f.at + 1})
	send(more && (inSplit && f.upTo == f.at || !inSplit && !w.whole), followerRequest{kind: splitStep, step: f.step, value: f.at + 1})
	send(inSplit && f.upTo == f.at, followerRequest{kind: closingStep, step: f.step + 1, value: f.at})
	for row, wrote := range f.wrote {
		send(f.upTo > f.at && !wrote, followerRequest{kind: rowWrite, step: f.step, value: f.upTo, row: uint8(row)})
	}
	s.try(w, f.strays.kind != noRequest, func(n *sourceWorld) {
		s.judge(n, id, f.strays)
		n.followers[i].strays = followerRequest{}
	})
	s.try(w, f.awaited.kind != noRequest, func(n *sourceWorld) {
		n.followers[i].awaited = followerRequest{}
		if s.judge(n, id, f.awaited) {
			n.followers[i].hear(f.awaited)
		}
	})
}

func (f *modelFollower) hear(r followerRequest) {
	f.step = r.step
	switch r.kind {
	case wholeWrite, closingStep:
		f.at, f.upTo = r.value, 0
	case splitStep:
		f.upTo = r.value
	case rowWrite:
		f.wrote[r.row] = true
		if f.wrote == [2]bool{true, true} {
			f.at, f.wrote = r.value, [2]bool{}
		}
	case noRequest:
	}
}

// judge is the meta group's part. It reports whether the request takes effect.
func (s *sourceSearch) judge(w *sourceWorld, from uint8, r followerRequest) bool {
	inTurn := r.step > w.step && r.kind != rowWrite || r.step == w.step && !w.whole && (r.kind == rowWrite || r.kind == splitStep)
	barred := !w.fired && w.position != 0 && (r.value > scheduledAt || w.position >= scheduledAt)
	switch ends := r.kind == wholeWrite || r.kind == closingStep; {
	case from != w.follower && s.without != checksFollower,
		!inTurn && s.without != checksStep,
		ends && r.value < max(w.position, w.reach) && s.without != keepsReach,
		r.kind != rowWrite && barred && s.without != stopsAtDue,
		r.kind != rowWrite && w.position == 0 && r.value > scheduledAt, // a first copy that ends later gives the time up
		r.early && s.without != abortsBelowCut,
		r.kind == splitStep && w.whole && !w.hold.live:
		return false
	}
	s.require("nothing is written after a release", !w.released)
	write := func(rows *twoRows) {
		for row, value := range rowsAfter[r.value] {
			if value == r.value && (r.kind == wholeWrite || r.kind == rowWrite && int(r.row) == row) {
				rows[row] = value
			}
		}
	}
	write(&w.rows)
	if r.early {
		write(&w.pin.rows)
	}
	switch r.kind {
	case splitStep:
		w.step, w.whole, w.reach = r.step, false, max(w.reach, r.value)
	case wholeWrite, closingStep:
		w.scanIsFromBeforeWhole = w.scan.live
		w.step, w.whole, w.position, w.reach, w.hold = r.step, true, r.value, 0, modelInstant{}
		s.reached["the second follower catches up"] = s.reached["the second follower catches up"] || from == 2 && r.value == lastTransaction
	case rowWrite, noRequest:
	}
	return true
}

func exploreSource(without sourceRule) (s *sourceSearch, states int) {
	s = &sourceSearch{without: without, reached: map[string]bool{}}
	unscheduled := sourceWorld{rows: rowsAfter[1], position: 1, whole: true, fired: true}
	seen := map[sourceWorld]bool{{}: true, unscheduled: true}
	for queue := []sourceWorld{{}, unscheduled}; len(queue) > 0 && s.broken == ""; queue = queue[1:] {
		s.next = s.next[:0]
		s.expandCluster(queue[0])
		s.expandFollower(queue[0], 0)
		s.expandFollower(queue[0], 1)
		for _, n := range s.next {
			if !seen[n] {
				seen[n], queue = true, append(queue, n)
			}
		}
	}
	return s, len(seen)
}

func TestEveryInstantOfASourceIsWholeInTheModel(t *testing.T) {
	if os.Getenv("TIDEMARK_LONG_TESTS") == "" {
		t.Skip("it has millions of states: set TIDEMARK_LONG_TESTS=1")
	}
	s, states := exploreSource("")
	t.Logf("%d states", states)
	if s.broken != "" {
		t.Fatalf("it does not hold that %s", s.broken)
	}
	if len(s.reached) != 10 || !s.reached["the second follower catches up"] {
		t.Errorf("the model has only reached %v", s.reached)
	}
}

func TestEachRuleOfSourcesIsNeededInTheModel(t *testing.T) {
	for _, rule := range []sourceRule{checksFollower, checksStep, keepsReach, notesAtCut, abortsBelowCut, holdsThePresent, stopsAtDue, datesWholeness, releasesWhole, abandonsPins} {
		s, states := exploreSource(rule)
		t.Logf("unless %s, after %d states it does not hold that %s", rule, states, s.broken)
		if s.broken == "" {
			t.Errorf("nothing breaks without the rule that %s", rule)
		}
	}
}
