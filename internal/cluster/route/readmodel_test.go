package route_test

import (
	"math/bits"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/storage/quorum"
)

// This is a model of one read at a leader that may have been deposed. It has no clocks, so any node may stand still for any time.
//
// Node 0 leads term 1, and takes its range through a list of generations. Meanwhile a rival may win term 2 and acknowledge a write,
// followers restart, a key is deleted, and the range may be recovered. The read is wrong if it is served although that write,
// or that deletion, was reported before it began. Package quorum models the logs, so here a commit is one step.

const mostNodes = 5

type nodeSet uint8

func (s nodeSet) has(n base.NodeID) bool        { return s>>n&1 != 0 }
func (s nodeSet) with(n base.NodeID) nodeSet    { return s | 1<<n }
func (s nodeSet) without(n base.NodeID) nodeSet { return s &^ (1 << n) }

// news is what a node, or a read, has heard of the deletion or the recovery.
type news uint8

const (
	notYet    news = iota
	heard          // the reader catches up, and so refuses
	noCatalog      // the reader asks the meta leader
)

type flaw string

const (
	none                  flaw = ""
	joinsSentQuestion     flaw = "a read joins a question that has left"
	votesBeforePublishing flaw = "a vote leaves before its term is published"
	unconfirmedAnswers    flaw = "an unconfirmed voter answers"
	learnerAnswers        flaw = "a demoted voter counts"
	oneSideOfJoint        flaw = "a joint range asks only its new voters"
	oneOfFive             flaw = "one follower is always enough"
	ignoresCommitted      flaw = "the leader has not applied a committed split"
	metaGroupOnly         flaw = "a deletion needs only the meta group"
	plainMajority         flaw = "a deletion counts an unconfirmed voter as confirmed"
	answersUnbriefed      flaw = "a node with no catalog says that nothing was deleted"
	answerLacksVersion    flaw = "a follower's answer has no version"
	replyLacksVersion     flaw = "a forwarded read's answer has no version"
	trustsLaggingMap      flaw = "a range that the map does not show yet skips the meta leader"
	mapBeforeVersion      flaw = "a node takes in the map before the version"
	keepsReplacedRow      flaw = "a reader keeps its row when it hears of a recovery"
	anyGeneration         flaw = "a node that passes a read on asks voters that have since changed"
	falseWord             flaw = "a node that was given up runs again, and only its range is asked"
)

type scenario struct {
	generations []base.Descriptor
	splitsAt    int  // the generation in which the key goes to the other half, or zero
	restarts    int  // of followers
	oldDisk     bool // the first restart may be from an old image
	clone       bool // it may leave the old process running
	survivor    bool // node 1 may go on without node 0
	giveUp      bool
	recovers    bool // the news is of a recovery, and not of a deletion
}

type voter struct {
	term, shown uint8 // shown is the term that it answers questions by
	unconfirmed bool
	news        news
	vote, ack   quorum.State // as the rival, and the meta leader, have counted it
}

type state struct {
	nodes [mostNodes]voter
	gone  nodeSet // given up
	ahead nodeSet // these hold an entry that the rival lacks, and so refuse it their votes
	ghost nodeSet // whose earlier process still answers node 0, as it stood before the deletion

	committed, applied uint8 // generations, at node 0
	mapped, briefed    uint8 // in the meta group's map, and in node 0's copy of that
	rivals             uint8 // the last that was committed when the rival stood
	restarts           uint8

	written, deleted, complete bool

	read
}

type read struct {
	begun, asked bool
	ready        bool  // the leader has done its part, which need not come first if the read is passed on
	generation   uint8 // whose voters it asks
	agreed       nodeSet
	news         news
}

type model struct {
	scenario
	flaw flaw
}

// step is told of each state that can follow, and of the event and the node that lead to it.
type step = func(event string, n base.NodeID, next state)

func (m model) steps(s state, to step) {
	for n := range base.NodeID(mostNodes) {
		if m.uses(n) && m.runs(s, n) {
			m.elect(s, n, to)
			m.restart(s, n, to)
			m.brief(s, n, to)
			m.answer(s, n, to)
		}
	}
	m.lead(s, to)
	m.administer(s, to)
	m.ask(s, to)
}

func (m model) uses(n base.NodeID) bool {
	_, first := m.generations[0].On(n)
	_, last := m.generations[len(m.generations)-1].On(n)
	return first || last
}

func (m model) runs(s state, n base.NodeID) bool { return !s.gone.has(n) || m.flaw == falseWord }

func (m model) elect(s state, n base.NodeID, to step) {
	next, v := s, s.nodes[n]
	switch {
	case v.term == 1:
		next.nodes[n].term = 2
		to("enters term 2", n, next)
	case s.written || s.ahead.has(n):
	case v.shown == 2 || m.flaw == votesBeforePublishing:
		next.nodes[n].vote = max(v.vote, v.standing())
		to("votes", n, next)
	}
	s.nodes[n].shown = v.term
	to("publishes its term", n, s)
}

func (v voter) standing() quorum.State {
	if v.unconfirmed {
		return quorum.Unconfirmed
	}
	return quorum.Confirmed
}

// rivalWins allows for a rival that has yet to apply the last committed change.
func (m model) rivalWins(s state) bool {
	votes := func(n base.NodeID) quorum.State { return s.nodes[n].vote }
	alone := m.survivor && s.nodes[1].shown == 2 && !s.nodes[1].unconfirmed
	for _, d := range m.generations[max(s.rivals, 1)-1 : s.rivals+1] {
		if quorum.Reached(d, votes) || alone && quorum.ReachedBy(quorum.Pair{Survivor: 1}, d, votes) {
			return true
		}
	}
	return false
}

// commit calls then with each state that can follow if node 0 commits an entry, which some of the nodes in its term get.
func (m model) commit(s state, then func(holders nodeSet, next state)) {
	var able nodeSet
	stood := false
	for n := range base.NodeID(mostNodes) {
		stood = stood || s.nodes[n].vote != quorum.Silent
		if m.uses(n) && m.runs(s, n) && s.nodes[n].term == 1 {
			able = able.with(n)
		}
	}
	if m.survivor && s.nodes[1].unconfirmed { // it disowns its expelled partner
		able = able.without(1)
	}
	for holders := able; holders != 0; holders = (holders - 1) & able {
		acks := func(n base.NodeID) quorum.State {
			if !holders.has(n) {
				return quorum.Silent
			}
			return s.nodes[n].standing()
		}
		if next := s; holders.has(0) && quorum.Reached(m.generations[s.applied], acks) {
			if stood {
				next.ahead |= holders
			} else if !s.written {
				next.rivals = s.committed
			}
			then(holders, next)
		}
	}
}

func (m model) restart(s state, n base.NodeID, to step) {
	confirm := func(next state) {
		next.nodes[n].unconfirmed, next.nodes[n].shown = false, s.nodes[n].term
		to("is confirmed", n, next)
	}
	if v := s.nodes[n]; v.unconfirmed && v.term == 2 && s.written {
		confirm(s)
	} else if v.unconfirmed {
		m.commit(s, func(holders nodeSet, next state) {
			next.ghost = s.ghost.without(n)
			if holders.has(n) { // node 0 has heard of the new run
				confirm(next)
			}
		})
	}
	if n == 0 || int(s.restarts) == m.restarts {
		return
	}
	before, v := s.nodes[n], &s.nodes[n]
	s.restarts, v.unconfirmed, v.shown, v.news = s.restarts+1, true, 0, noCatalog
	if m.flaw == answersUnbriefed {
		v.news = notYet
	}
	to("restarts", n, s)
	if s.restarts > 1 {
		return
	}
	if m.clone && before.shown == 1 && before.news == notYet {
		next := s
		next.ghost = s.ghost.with(n)
		to("is cloned", n, next)
	}
	if m.oldDisk {
		v.term = 1
		to("restarts on an old disk", n, s)
	}
}

func (m model) lead(s state, to step) {
	if next := s; s.applied < s.committed {
		next.applied++
		to("applies a change", 0, next)
	} else if int(s.committed)+1 < len(m.generations) {
		next.committed++
		m.commit(next, func(_ nodeSet, next state) { to("commits a change", 0, next) })
	}
	if m.rivalWins(s) || m.hasSplit(s.committed) {
		s.written, s.ahead, s.rivals = true, 0, 0
		for n := range s.nodes {
			s.nodes[n].vote = quorum.Silent
		}
		to("is overtaken by a write elsewhere", 0, s)
	}
}

func (m model) hasSplit(generation uint8) bool {
	return m.splitsAt != 0 && int(generation) >= m.splitsAt
}

func (m model) brief(s state, n base.NodeID, to step) {
	if next, v := s, s.nodes[n]; v.news == heard && !s.complete {
		next.nodes[n].ack = v.standing()
		if m.flaw == plainMajority {
			next.nodes[n].ack = quorum.Confirmed
		}
		to("tells the meta leader", n, next)
	}
	if n == 0 {
		s.briefed = s.mapped
		if m.flaw == mapBeforeVersion {
			to("takes in the map", n, s)
		}
	}
	s.nodes[n].news = notYet
	if s.deleted {
		s.nodes[n].news = heard
	}
	to("is briefed", n, s)
}

func (m model) administer(s state, to step) {
	next := s
	next.deleted = true
	to("misses a change in the meta group", 0, next)
	next = s
	if s.mapped < s.committed && (!m.recovers || !s.deleted) {
		next.mapped++
		to("has its next generation mapped", 0, next)
	}
	for n := base.NodeID(0); m.giveUp && m.uses(n); n++ {
		next = s
		next.gone = s.gone.with(n)
		to("is given up", n, next)
	}
	acks := func(n base.NodeID) quorum.State {
		if s.gone.has(n) {
			return quorum.Confirmed
		}
		return s.nodes[n].ack
	}
	if s.deleted && (quorum.Reached(m.generations[s.mapped], acks) || m.flaw == metaGroupOnly) {
		s.complete = true
		for n := range s.nodes {
			s.nodes[n].ack = quorum.Silent
		}
		to("misses that the change is reported complete", 0, s)
	}
}

func (m model) ask(s state, to step) {
	if next := s; s.written || s.complete { // a read that begins earlier cannot be wrong
		next.begun = true
		to("is sent the read", 0, next)
	}
	if !s.begun && m.flaw != joinsSentQuestion {
		return
	}
	for generation := uint8(0); !s.asked && generation <= s.committed; generation++ {
		next := s
		next.asked, next.generation, next.agreed = true, generation, nodeSet(0).with(0)
		to("has its followers asked", 0, next)
	}
	current := m.hasSplit(s.applied) == m.hasSplit(s.committed) || m.flaw == ignoresCommitted
	if s.asked && s.nodes[0].shown == 1 && current && (s.generation == s.applied || m.flaw == anyGeneration) {
		s.ready = true
		to("takes itself to lead", 0, s)
	}
}

func (m model) answer(s state, n base.NodeID, to step) {
	if _, member := m.generations[s.generation].On(n); !member || !s.asked || s.agreed.has(n) {
		return
	}
	s.agreed = s.agreed.with(n)
	if s.ghost.has(n) {
		to("agrees in its earlier process", n, s)
	}
	if v := s.nodes[n]; v.shown == 1 && (!v.unconfirmed || m.flaw == unconfirmedAnswers) {
		if m.flaw != answerLacksVersion {
			s.news = max(s.news, v.news)
		}
		to("agrees", n, s)
	}
}

// serves reports whether the read can be answered with node 0's row. It came through another node, which has heard nothing.
func (m model) serves(s state) bool {
	if !s.begun || !s.ready || !m.runs(s, 0) || !m.confirmed(s) || m.hasSplit(s.applied) {
		return false
	}
	told := max(s.news, s.nodes[0].news)
	if s.briefed < s.generation && m.flaw != trustsLaggingMap {
		told = noCatalog
	}
	catchesUp := told == heard || told == noCatalog && s.deleted
	return !catchesUp || m.flaw == replyLacksVersion || m.recovers && m.flaw == keepsReplacedRow
}

func (m model) confirmed(s state) bool {
	d, agreed := m.generations[s.generation], bits.OnesCount8(uint8(s.agreed))
	switch {
	case m.flaw == learnerAnswers:
		return agreed > d.Voters()/2
	case m.flaw == oneOfFive:
		return agreed > 1
	case m.flaw == oneSideOfJoint && d.IsJoint():
		d = m.generations[s.generation+1]
	}
	return d.HasQuorum(s.agreed.has)
}
