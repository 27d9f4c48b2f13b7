package quorum_test

import (
	"fmt"
	"hash/maphash"
	"strings"
	"unsafe"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/storage/quorum"
)

// bounds says what may happen in one search. Nodes are the letters from a on.
type bounds struct {
	// path is the voters that the group goes through, such as "abc ab". A fork is written as a second path from the same start, after a comma.
	path                            string
	candidates, victims, expellable nodeSet
	succeeding                      nodeSet // each succession takes two rollbacks
	slowDisks                       nodeSet // as leaders, they sync after they have sent
	terms, entries, rollbacks       uint8
	ties, beginsTied                bool // the first change may be kept up; the search begins once it is
	writes, splits                  int  // in one log, besides each term's first entry
}

func nodesOf(letters string) (set nodeSet) {
	for _, letter := range letters {
		set |= 1 << (letter - 'a')
	}
	return set
}

// flaw is a planted departure from the rule.
type flaw int

const (
	none flaw = iota
	plainRaft
	onlyVotesWait
	confirmedWhileBehind
	confirmedByHeartbeats
	votesRepeat
	lateVotesCount
	unconfirmedConfirmsReads
	heartbeatsAreBelieved
	simpleChanges
	splitInherits
	expelledSurvivor
	othersCountForSurvivor
	expulsionForgotten
	marksAreNotSaved
	survivorGetsAnyVote
	survivorCopiesAnyLog
	successorOutranks
	tieNeedsNoEntry
	tieOutlastsItsEnd
	leaderCountsUnsynced
	pairsNeedNoCatalog
)

// breach is an invariant that does not hold.
type breach string

const (
	lostCommit     breach = "a committed entry is replaced"
	twoLeaders     breach = "a term has two leaders"
	staleRead      breach = "a deposed leader confirms a read"
	wrongCommit    breach = "a follower commits entries that are not the leader's"
	forgottenChild breach = "a replica that was forgotten begins confirmed"
)

// config is one set of members.
type config struct {
	base.Descriptor
	voters        nodeSet
	next          []uint8
	reached       []bool // [quorum.Reached], by the nodes' states, which have two bits each
	reachedIfTied []bool
}

func (c *config) reachedBy(survivor, expelled, states int) bool {
	return quorum.ReachedBy(quorum.Pair{Survivor: base.NodeID(survivor), Expelled: base.NodeID(expelled)}, c.Descriptor, unpack(states))
}

func unpack(states int) func(base.NodeID) quorum.State {
	return func(i base.NodeID) quorum.State { return quorum.State(states >> (2 * i) & 3) }
}

type step struct {
	what     string
	by, with int
}

// model searches depth first. It keeps a hash of each state, so among 100 million it misses one about once in 3,000 searches.
type model struct {
	bounds
	flaw    flaw
	nodes   int
	configs []config

	seed    maphash.Seed
	visited map[uint64]struct{}
	states  [200]state // those of the trail
	trail   []step
	breach  breach
	seen    struct{ commitAfterRollback, confirmation, lastVoters, tieBroken bool }
}

// search visits every state within some bounds, or stops at the first that breaks an invariant.
func search(b bounds, f flaw) *model {
	m := &model{bounds: b, flaw: f, seed: maphash.MakeSeed(), visited: map[uint64]struct{}{}}
	for _, letter := range b.path {
		m.nodes = max(m.nodes, int(letter-'a')+1)
	}
	for path := range strings.SplitSeq(b.path, ",") {
		voters := strings.Fields(path)
		if len(m.configs) == 0 {
			m.addConfig(nodesOf(voters[0]), nodesOf(voters[0]))
		}
		from := 0
		for i := 1; i < len(voters); i++ {
			before, after := nodesOf(voters[i-1]), nodesOf(voters[i])
			if f != simpleChanges {
				from = m.link(from, m.addConfig(before, after))
			}
			from = m.link(from, m.addConfig(after, after))
		}
	}
	if b.beginsTied {
		m.configs[0] = m.configs[1]
	} else if b.ties { // the other kind of search ends it
		m.configs = m.configs[:2]
		m.configs[1].next = nil
	}
	m.steps(new(m.initial()))
	return m
}

func (m *model) link(from, to int) int {
	m.configs[from].next = append(m.configs[from].next, uint8(to))
	return to
}

// addConfig adds a config in which every node that does not vote is a learner.
func (m *model) addConfig(before, after nodeSet) int {
	var d base.Descriptor
	for i := range m.nodes {
		was, will := before.has(i), after.has(i)
		d.Replicas = append(d.Replicas, base.Replica{ID: base.ReplicaID(i), Learner: !was && !will, Joining: !was && will, Leaving: was && !will})
	}
	c := config{Descriptor: d, voters: before | after, reached: make([]bool, 1<<(2*m.nodes))}
	tied := d
	tied.Tied = true
	for states := range c.reached {
		c.reachedIfTied = append(c.reachedIfTied, quorum.Reached(tied, unpack(states)))
		c.reached[states] = quorum.Reached(d, unpack(states))
	}
	m.configs = append(m.configs, c)
	return len(m.configs) - 1
}

// try takes a step from a state, and searches on if that leads to a new one.
func (m *model) try(from *state, how step, change func(*state)) {
	if m.breach != "" {
		return
	}
	s := &m.states[len(m.trail)]
	*s, m.trail = *from, append(m.trail, how)
	change(s)
	m.settle(s)
	hash := maphash.Bytes(m.seed, unsafe.Slice((*byte)(unsafe.Pointer(s)), unsafe.Sizeof(*s))) // every field is of single bytes
	if _, old := m.visited[hash]; !old {
		m.visited[hash] = struct{}{}
		m.steps(s)
	}
	if m.breach == "" {
		m.trail = m.trail[:len(m.trail)-1]
	}
}

func (m *model) require(holds bool, b breach) {
	if !holds && m.breach == "" {
		m.breach = b
	}
}

// note records what a commit shows the search to have reached, so that a test can tell that it was not safe for lack of progress.
func (m *model) note(s *state, leader *node) {
	m.seen.commitAfterRollback = m.seen.commitAfterRollback || s.rollbacks == m.rollbacks
	m.seen.lastVoters = m.seen.lastVoters || int(leader.at(leader.changeBefore(leader.commit+1)).config) == len(m.configs)-1
}

// story tells how the search came to its breach.
func (m *model) story() string {
	var b strings.Builder
	for _, s := range m.trail {
		fmt.Fprintf(&b, "\n%c %s", 'a'+s.by, s.what)
		if s.with != s.by {
			fmt.Fprintf(&b, " %c", 'a'+s.with)
		}
	}
	return fmt.Sprintf("%s:%s", m.breach, &b)
}
