package identity

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

// In this model, node 1 starts, writes, crashes and stops in order, and its machine reboots. Its disk can be imaged and put back at any time.
// Any of its peers may answer a start, hear of a run, or restart. None ever sees a Seq, which could only refuse more successors.
// A successor must have every write of its line, and no other line may be numbered between it and its predecessor.
// Package quorum's model shows that this is enough, unless an operator vouches. So in some searches a run may also be vouched for, or be on
// another machine, and time passes. No process may then succeed one from before a line that was vouched for.
// One search has no orderly stops, but finer steps of time, and processes that crash before their runs begin.

const mostPeers = 3

// word is a [LastWord] that can be compared. Its witnesses are a set of peers, of which those in gone have restarted since.
type word struct {
	line, run, seq  uint64
	witnesses, gone uint8
	age             steps
	replaces        bool
}

// steps counts halves of the least time in which a marker lapses.
type steps uint8

func (s steps) time() time.Duration { return time.Duration(s) * (MarkerLife + LapseMargin) / 2 }

type nodeDisk struct {
	line, seq uint64
	writes    uint8 // a bit for each that it has
	farewell  word
}

type successionWorld struct {
	disk, image    nodeDisk
	marker         word
	run            uint64 // zero while no process runs
	starts, writes uint8
	lineOf         [1]uint64 // of each write
	lines          [5]uint64 // by the start that began each
	known          [mostPeers]uint64
	granted        [mostPeers]grant

	elsewhere   bool  // the process runs where it cannot touch the marker
	ran         steps // for how long it has
	hadFarewell bool
	wentBack    bool   // so no operator vouches
	vouched     uint64 // the last line that was vouched for
}

type successionFlaw int

const (
	soundSuccession successionFlaw = iota
	farewellIsGrantedTwice
	halfGrantAFarewell
	restartedPeerGrants
	markerStaysBesideFarewell
	markerLagsTheLog
	markerIsOnTheDisk
	linesAreNotAligned
	markerNeverLapses
	farewellNeverLapses
	vouchDoesNotWait
	vouchForgetsTheFarewell
	lapsedMarkerIsRenewed
	copyStartsBesideTheRun
)

type successionSearch struct {
	peers, starts         int
	flaw                  successionFlaw
	vouches, crashLoops   bool
	fault                 string
	byMarker, byFarewells bool
	renewed               bool
}

func (m *successionSearch) next(w successionWorld) (all []successionWorld) {
	step := func(change func(*successionWorld)) {
		next := w
		change(&next)
		if next.run == 0 {
			next.ran, next.hadFarewell = 0, false
		}
		all = append(all, next)
	}
	step(func(w *successionWorld) { w.image = w.disk })
	step(func(w *successionWorld) { w.run, w.disk, w.wentBack = 0, w.image, m.vouches })
	step(func(w *successionWorld) { w.run = 0 })
	step(func(w *successionWorld) { w.run, w.marker = 0, word{} })
	for i := 0; i < m.peers && !m.vouches; i++ { // these only refuse more successors
		step(func(w *successionWorld) { w.known[i] = max(w.known[i], w.run) })
		step(func(w *successionWorld) { m.restartPeer(w, i) })
	}
	if m.vouches {
		step(m.passTime)
		step(m.vouch)
		step(func(w *successionWorld) { w.elsewhere = w.elsewhere != (w.run == 0) })
	} else if w.run != 0 && int(w.writes) < len(w.lineOf) {
		step(m.write)
	}
	if m.crashLoops && (w.run == 0 && !w.elsewhere || m.flaw == copyStartsBesideTheRun) {
		step(m.crashInStart)
	}
	for some := range uint8(1) << m.peers {
		if w.run != 0 && !m.crashLoops {
			step(func(w *successionWorld) { m.stop(w, some) })
		} else if w.run == 0 && int(w.starts) < m.starts {
			step(func(w *successionWorld) { m.start(w, some) })
		}
	}
	return all
}

// passTime takes the search's least time. A running process renews its marker.
func (m *successionSearch) passTime(w *successionWorld) {
	passed := steps(2)
	if m.crashLoops {
		passed = 1
	}
	for _, left := range []*word{&w.marker, &w.disk.farewell, &w.image.farewell} {
		if left.run != 0 && (left.run != w.run || left != &w.marker) && left.age.time() < FarewellLife {
			left.age += passed
		}
	}
	if w.run != 0 && w.ran.time() < FarewellLife {
		w.ran += passed
	}
}

// crashInStart renews the marker, even one that does not fit. Followed by time and a start, it is also a start that is slow.
func (m *successionSearch) crashInStart(w *successionWorld) {
	last, now := LastWord{Lapse: MarkerLife}, w.marker.age.time()
	renewed := last.Renew(now)
	if renewed || m.flaw == lapsedMarkerIsRenewed {
		m.renewed, w.marker.age = m.renewed || now > 0, 0
	}
}

// vouch goes on while a storage node is silent.
func (m *successionSearch) vouch(w *successionWorld) {
	var farewell *LastWord
	if w.hadFarewell && m.flaw != vouchForgetsTheFarewell {
		farewell = &LastWord{Farewell: true, Witnesses: []uint64{2}, Addrs: []string{oldAddr(2)}}
	}
	delay := VouchDelay(modelSelf(), w.run, farewell, nil)
	if w.run != 0 && !w.wentBack && (w.ran.time() >= delay || m.flaw == vouchDoesNotWait) {
		w.vouched = w.disk.line
	}
}

func modelSelf() Self {
	return with(selfOf(starting(1, rosterOf(1, 2, 3, 4, 5))), func(s *Self) { s.Version = SuccessionsSince })
}

func (m *successionSearch) restartPeer(w *successionWorld, i int) {
	w.known[i], w.granted[i] = 0, grant{}
	for _, left := range []*word{&w.marker, &w.disk.farewell, &w.image.farewell} {
		if m.flaw != restartedPeerGrants {
			left.gone |= left.witnesses & (1 << i)
		}
	}
}

func (m *successionSearch) write(w *successionWorld) {
	w.disk.seq++
	w.disk.writes |= 1 << w.writes
	w.lineOf[w.writes] = w.disk.line
	w.writes++
	if m.flaw != markerLagsTheLog {
		w.marker.seq = w.disk.seq
	}
}

func (m *successionSearch) stop(w *successionWorld, witnesses uint8) {
	w.disk.farewell = word{line: w.disk.line, run: w.run, seq: w.disk.seq, witnesses: witnesses, replaces: w.hadFarewell}
	w.run = 0
	if m.flaw != markerStaysBesideFarewell && !w.elsewhere {
		w.marker = word{}
	}
}

func (m *successionSearch) start(w *successionWorld, answering uint8) {
	w.starts++
	self := modelSelf()
	self.Seq = w.disk.seq
	left, isFarewell := w.marker, w.marker.run == 0 || w.elsewhere
	if isFarewell {
		left = w.disk.farewell
	}
	if m.flaw == markerNeverLapses && !isFarewell || m.flaw == farewellNeverLapses && isFarewell {
		left.age = 0
	}
	last := LastWord{
		Token: self.Token, Line: left.line, Run: left.run, Seq: left.seq, Farewell: isFarewell,
		Lapse: MarkerLife, Lapses: slices.Repeat([]time.Duration{FarewellLife}, m.peers),
	}
	fits, answers, floor := left.run != 0 && last.Fits(self, w.disk.line), Answers{}, w.disk.seq
	for i := range m.peers {
		p := serving(base.NodeID(i+2), self.Roster)
		p.Clock = left.age.time()
		if left.witnesses&(1<<i) != 0 {
			last.Witnesses = append(last.Witnesses, p.Process)
		}
		if answering&(1<<i) == 0 {
			continue
		}
		if fits && isFarewell {
			grants := Grants{1: w.granted[i]}
			p.Grants = grants.Grant(1, last.Successor(), uint64(w.starts)) || m.flaw == farewellIsGrantedTwice
			w.granted[i] = grants[1]
		}
		p.Process += 100 * uint64(left.gone>>i&1)
		p.Run.Number, floor = w.known[i], max(floor, w.known[i])
		answers[p.Addr] = p
	}
	if m.flaw == halfGrantAFarewell && answering&1 == 0 {
		slices.Reverse(last.Witnesses)
	}
	if fits && last.Upheld(self, answers, left.age.time()) {
		m.succeed(w, last)
		if isFarewell && !left.replaces {
			w.disk.farewell = word{}
		}
	} else {
		m.beginLine(w, floor)
	}
	w.ran, w.hadFarewell = 0, m.vouches && w.disk.farewell.run != 0
	if !m.vouches { // an image can bring it back in any case
		w.disk.farewell = word{}
	}
	if !w.elsewhere {
		w.marker = word{line: w.disk.line, run: w.run, seq: w.disk.seq, witnesses: 1<<m.peers - 1}
	}
	if m.flaw == markerIsOnTheDisk {
		w.disk.farewell = w.marker
	}
}

func (m *successionSearch) succeed(w *successionWorld, last LastWord) {
	w.run = last.Successor()
	m.byMarker, m.byFarewells = m.byMarker || !last.Farewell, m.byFarewells || last.Farewell
	for k := range w.writes {
		if w.lineOf[k] == w.disk.line && w.disk.writes&(1<<k) == 0 {
			m.fault = "a successor lacks a write of its line"
		}
	}
	if vouched := slices.Index(w.lines[:], w.vouched); vouched > slices.Index(w.lines[:], last.Line) {
		m.fault = "a successor passes over a line that was vouched for"
	}
	if slices.Contains(w.lines[:], w.run) {
		m.fault = "a successor has the number of a later line"
	}
}

// beginLine has a clock that is far behind. Two lines still differ, by the random part of their numbers.
func (m *successionSearch) beginLine(w *successionWorld, floor uint64) {
	for w.run = floor; slices.Contains(w.lines[:], w.run) || w.run == floor; {
		w.run++
		if m.flaw != linesAreNotAligned {
			w.run = BeginLine(w.run)
		}
	}
	w.lines[w.starts], w.disk.line, w.disk.seq = w.run, w.run, w.run
}

func (m successionSearch) search() (_ successionSearch, states int) {
	seen := map[successionWorld]bool{}
	for queue := []successionWorld{{}}; len(queue) > 0 && m.fault == ""; queue = queue[1:] {
		for _, next := range m.next(queue[0]) {
			if !seen[next] {
				seen[next], queue = true, append(queue, next)
			}
		}
	}
	return m, len(seen)
}

func TestASuccessorHasEveryWriteOfItsLine(t *testing.T) {
	bounds := [][2]int{{2, 2}}
	if longSearches {
		bounds = append(bounds, [2]int{2, 3}, [2]int{3, 3})
	}
	for _, b := range bounds {
		m, states := successionSearch{peers: b[0], starts: b[1]}.search()
		must.Equal(t, "the fault, and whether both kinds of word were taken", []any{m.fault, m.byMarker, m.byFarewells}, []any{"", true, true})
		t.Log(b[0], "peers,", b[1], "starts:", states, "states")
	}
}

func TestEachPartOfASuccessionIsNeeded(t *testing.T) {
	for name, flaw := range map[string]successionFlaw{
		"a peer grants a farewell twice":          farewellIsGrantedTwice,
		"either half of the peers may grant one":  halfGrantAFarewell,
		"a peer that has restarted grants one":    restartedPeerGrants,
		"the marker stays beside a farewell":      markerStaysBesideFarewell,
		"the marker lags the log":                 markerLagsTheLog,
		"a running process's word is on its disk": markerIsOnTheDisk,
		"a line may begin at any number":          linesAreNotAligned,
	} {
		m, _ := successionSearch{peers: 2, starts: 3, flaw: flaw}.search()
		must.Equal(t, fmt.Sprint("whether there is a fault if ", name), m.fault != "", true)
	}
}

func TestNoSuccessorPassesOverARunThatWasVouchedFor(t *testing.T) {
	if !longSearches {
		t.Skip("set TIDEMARK_LONG_TESTS=1 to run it")
	}
	m, states := successionSearch{peers: 1, starts: 3, vouches: true}.search()
	must.Equal(t, "the fault, and whether both kinds of word were taken", []any{m.fault, m.byMarker, m.byFarewells}, []any{"", true, true})
	t.Log(states, "states")
	for name, flaw := range map[string]successionFlaw{
		"a marker never lapses":                    markerNeverLapses,
		"a farewell never lapses":                  farewellNeverLapses,
		"a vouch takes effect at once":             vouchDoesNotWait,
		"a vouch waits only for a marker to lapse": vouchForgetsTheFarewell,
	} {
		m, _ := successionSearch{peers: 1, starts: 3, vouches: true, flaw: flaw}.search()
		must.Equal(t, fmt.Sprint("the fault if ", name), m.fault, "a successor passes over a line that was vouched for")
	}
}

func TestARenewedMarkerPassesOverNoRunThatWasVouchedFor(t *testing.T) {
	search := successionSearch{peers: 1, starts: 4, vouches: true, crashLoops: true}
	m, states := search.search()
	must.Equal(t, "the fault, and whether markers were renewed and taken", []any{m.fault, m.renewed, m.byMarker}, []any{"", true, true})
	t.Log(states, "states")
	for name, flaw := range map[string]successionFlaw{
		"a marker that has lapsed is renewed":                  lapsedMarkerIsRenewed,
		"the node is started while it runs on another machine": copyStartsBesideTheRun,
	} {
		search.flaw = flaw
		m, _ := search.search()
		must.Equal(t, fmt.Sprint("the fault if ", name), m.fault, "a successor passes over a line that was vouched for")
	}
}

// An earlier release may have run the folder since, and would have let a vouch take effect at once.
func TestNoWordFitsWhileAnEarlierReleaseCanRunTheFolder(t *testing.T) {
	self := modelSelf()
	last := LastWord{Token: self.Token, Line: lineLength, Run: lineLength, Seq: self.Seq}
	earlier := with(self, func(s *Self) { s.Version-- })
	must.Equal(t, "whether it fits", []bool{last.Fits(self, lineLength), last.Fits(earlier, lineLength)}, []bool{true, false})
}

func TestAVouchWaitsOnlyIfAStorageNodeMayNotKnowOfItsRun(t *testing.T) {
	const run = 2 * lineLength
	self := with(modelSelf(), func(s *Self) { s.Roster = rosterOf(1, 2, 3, exporter) })
	knowing := func(node base.NodeID) Report {
		return with(serving(node, self.Roster), func(r *Report) { r.Run.Number = run })
	}
	waits := func(self Self, reports ...Report) bool {
		return VouchDelay(self, run, nil, answersOf(reports...)) > 0
	}
	must.Equal(t, "if both know", waits(self, knowing(2), knowing(3)), false)
	must.Equal(t, "if one is silent", waits(self, knowing(2)), true)
	must.Equal(t, "if one has not admitted it", waits(self, knowing(2), serving(3, self.Roster)), true)
	must.Equal(t, "if one was given up", waits(with(self, func(s *Self) { s.GivenUp = []base.NodeID{3} }), knowing(2)), false)
}

func TestAVouchWaitsForAFarewellOnlyIfThatMayStillBeGranted(t *testing.T) {
	self := with(modelSelf(), func(s *Self) { s.Roster = rosterOf(1, 2, 3) })
	restarted := answersOf(with(serving(2, self.Roster), func(r *Report) { r.Process += 100 }))
	waits := func(replaces bool, witnesses ...base.NodeID) bool {
		farewell := LastWord{Farewell: true, Replaces: replaces}
		for _, node := range witnesses {
			farewell.Witnesses, farewell.Addrs = append(farewell.Witnesses, uint64(node)), append(farewell.Addrs, oldAddr(node))
		}
		return VouchDelay(self, lineLength, &farewell, restarted) > FarewellLife
	}
	must.Equal(t, "if the silent node is the only witness, or the first", []bool{waits(false, 3), waits(false, 3, 2)}, []bool{true, true})
	must.Equal(t, "if the one that has restarted is", []bool{waits(false, 2), waits(false, 2, 3)}, []bool{false, false})
	must.Equal(t, "if an earlier farewell may still stand", waits(true, 2), true)
}
