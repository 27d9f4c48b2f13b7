package quorum_test

import (
	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/storage/quorum"
)

// This file is a model of one Raft group under the rule, as etcd's Raft runs it: a change of members takes effect when it is applied.
//
// A request and its answer are one step. An answer stays in its asker's tally, which is how a vote or an acknowledgement
// remains in flight after its sender has forgotten it. Whatever can only give a replica more power happens as early as it could:
// an entry commits, and a replica is confirmed, as soon as that is allowed, whoever knows of it. For the same reason an honest
// restart is no step of its own, since it only makes a replica count for less. An image from the last moment covers it too.

const (
	maxNodes = 5
	maxLog   = 7
	nobody   = 0xff
)

type nodeSet uint8

func (s nodeSet) has(i int) bool { return s&(1<<i) != 0 }

type entry struct {
	term   uint8
	config uint8 // the members that it changes to, or zero
	split  bool
	tie    bool // it keeps a joint change up
	fresh  bool // it was proposed after the last rollback
}

// disk is what a replica keeps across a restart.
type disk struct {
	term, vote uint8
	length     uint8
	applied    uint8 // the index of the last change of members that it has applied
	log        [maxLog]entry
}

func (d *disk) last() entry { return d.at(d.length) }

func (d *disk) at(index uint8) entry {
	if index == 0 {
		return entry{}
	}
	return d.log[index-1]
}

// changeBefore returns the index of the last change of members before some index, or zero.
func (d *disk) changeBefore(index uint8) uint8 {
	for i := int(index) - 1; i > 0; i-- {
		if d.log[i-1].config != 0 {
			return uint8(i)
		}
	}
	return 0
}

func (d *disk) lastChange() uint8 { return d.changeBefore(d.length + 1) }

func (d *disk) lastTie() uint8 {
	for i := d.length; i > 0; i-- {
		if d.at(i).tie {
			return i
		}
	}
	return 0
}

// shares returns how many entries two logs begin with in common.
func (d *disk) shares(other *disk) (n uint8) {
	for n < min(d.length, other.length) && d.log[n].term == other.log[n].term {
		n++
	}
	return n
}

func (d *disk) isBehind(other *disk) bool {
	return d.last().term < other.last().term || d.last().term == other.last().term && d.length < other.length
}

// take appends a leader's entries up to some index. A change of members comes with the news that the one before it is committed.
func (d *disk) take(leader *disk, upTo uint8) {
	if d.shares(leader) < upTo {
		d.length, d.log = upTo, [maxLog]entry{}
		copy(d.log[:upTo], leader.log[:])
		d.applied = max(d.applied, d.changeBefore(max(d.lastChange(), d.lastTie())))
	}
}

type role uint8

const (
	follower role = iota
	candidate
	leader
)

type node struct {
	disk
	role   role
	commit uint8 // a leader's
	// unsynced is how many of a leader's last entries it has sent, and has yet to sync.
	unsynced uint8
	// held is how far each replica has acknowledged a leader's log, or 1 if it has voted for a candidate. trusted is the same while it was confirmed.
	held, trusted [maxNodes]uint8
	reads         nodeSet // those that have confirmed a read, which a deposed leader began after its successor had committed
}

// follow moves a replica to a term, as a follower.
func (n *node) follow(term uint8) {
	if term > n.term {
		n.term, n.vote = term, nobody
	}
	*n = node{disk: n.disk}
}

type state struct {
	nodes     [maxNodes]node
	committed disk  // only its log is used
	elected   uint8 // a bit for each term that has had a leader

	imaged, amnesiac uint8 // whose disk the image is of, and who has gone back and is unconfirmed
	image            disk
	rollbacks        uint8
	ghost            node    // the process that the last rollback ended, whose messages are still on their way
	shunned          nodeSet // those that had been expelled by then
	hadSplit         bool    // a split had been committed by then, so the amnesiac may have forgotten a replica of the new range

	expelled [2]uint8 // in the order of the rulings
	shown    bool     // some node has saved a mark that shows the image to be old
	private  uint8    // how many of the last committed entries the imaged node has committed since, as a survivor. None of them is a command.

	// A node may stop, begin a new line of runs, and then be put back and succeed the process that stopped.
	sealed    bool    // the image is of such a stop
	successor uint8   // who has done all that
	aware     nodeSet // those that have saved word of the new line, and so refuse the successor
	briefed   bool    // the new line has had a catalog, so the meta group refuses the successor, which then hears of no expulsion
}

func (m *model) initial() (s state) {
	for i := range s.nodes {
		s.nodes[i].vote = nobody
	}
	s.imaged, s.amnesiac, s.successor, s.expelled = nobody, nobody, nobody, [2]uint8{nobody, nobody}
	return s
}

func (m *model) configOf(n *node) *config { return &m.configs[n.at(n.applied).config] }

// counts reports whether a replica's answers are those of a confirmed one.
func (s *state) counts(i int) bool { return int(s.amnesiac) != i }

// disowns reports whether an unconfirmed replica has learnt at its start that its partner in a pair was expelled.
// It may have gone on alone, and forgotten that, so it does not count for the pair.
// Before its first catalog it counts for no pair.
func (m *model) disowns(s *state, i int, c *config) bool {
	if (s.sealed || int(s.successor) == i) && !s.briefed && quorum.HasPair(c.Descriptor) && m.flaw != pairsNeedNoCatalog {
		return true
	}
	for j := range m.nodes {
		if s.shunned.has(j) && (quorum.Pair{Survivor: base.NodeID(i), Expelled: base.NodeID(j)}).Votes(c.Descriptor) {
			return true
		}
	}
	return false
}

// reached reports whether a quorum has acknowledged an index of a leader's log or, given 1, has voted for a candidate.
// A replica hears of expulsions in order, and takes no advantage of any that follows its own.
func (m *model) reached(s *state, i int, index uint8) bool {
	c, states := m.configOf(&s.nodes[i]), m.statesAt(s, &s.nodes[i], index)
	for _, j := range s.expelled {
		if j == nobody || int(s.successor) == i && s.briefed || int(j) == i && m.flaw != expelledSurvivor {
			break
		}
		for survivor := range m.nodes {
			if (survivor == i || m.flaw == othersCountForSurvivor) && survivor != int(j) && c.reachedBy(survivor, int(j), states) {
				return true
			}
		}
	}
	if m.isTied(s, &s.nodes[i]) {
		return c.reachedIfTied[states]
	}
	return c.reached[states]
}

// isTied reports whether a replica has applied the entry that keeps its joint change up, and has none that ends it.
func (m *model) isTied(s *state, n *node) bool {
	if !m.ties || !m.configOf(n).IsJoint() || n.lastChange() > n.applied && m.flaw != tieOutlastsItsEnd {
		return false
	}
	return n.lastTie() > n.applied && n.shares(&s.committed) >= n.lastTie() || m.beginsTied && n.applied == 0 || m.flaw == tieNeedsNoEntry
}

// statesAt returns how each node counts in a replica's tally for an index.
func (m *model) statesAt(s *state, n *node, index uint8) (states int) {
	for j := range m.nodes {
		if n.trusted[j] >= index {
			states |= int(quorum.Confirmed) << (2 * j)
		} else if n.held[j] >= index && !m.disowns(s, j, m.configOf(n)) {
			states |= int(quorum.Unconfirmed) << (2 * j)
		}
	}
	return states
}

func (m *model) hear(s *state, i, from int, index uint8) {
	n := &s.nodes[i]
	n.held[from] = max(n.held[from], index)
	if s.counts(from) || m.flaw == plainRaft || m.flaw == onlyVotesWait && n.role == leader {
		n.trusted[from] = max(n.trusted[from], index)
	}
}

// steps offers every state that can follow one.
func (m *model) steps(s *state) {
	for i := range m.nodes {
		m.faults(s, i)
		n := &s.nodes[i]
		if change := n.lastChange(); n.role != candidate && change > n.applied && min(n.shares(&s.committed), n.length-n.unsynced) >= change {
			m.try(s, step{"applies a change", i, i}, func(s *state) {
				s.shown = s.shown || int(s.imaged) != i && change > max(s.committed.length-s.private, s.image.shares(&s.committed)) && m.flaw != marksAreNotSaved
				m.apply(s, i, change)
			})
		}
		if n.role != leader && m.candidates.has(i) && m.configOf(n).voters.has(i) && n.term < m.terms && n.length < m.entries {
			m.try(s, step{"campaigns", i, i}, func(s *state) { m.campaign(s, i) })
		}
		m.copies(s, i)
		switch n.role {
		case candidate:
			m.candidacy(s, i)
		case leader:
			m.leadership(s, i)
		case follower:
		}
		if g := &s.ghost; g.role == leader && int(s.successor) != i && n.term <= g.term && n.shares(&g.disk) < g.length {
			m.try(s, step{"gets a late append from the ended process", i, i}, func(s *state) {
				s.nodes[i].follow(g.term)
				s.nodes[i].take(&g.disk, g.length)
			})
		}
	}
}

// survivesInJoint reports whether a replica is the survivor of a pair, and in a joint change.
func (m *model) survivesInJoint(s *state, i int) bool {
	c := m.configOf(&s.nodes[i])
	return s.expelled[0] != nobody && c.IsJoint() && (quorum.Pair{Survivor: base.NodeID(i), Expelled: base.NodeID(s.expelled[0])}).Votes(c.Descriptor)
}

// copies lets such a replica take any part of another's log that Raft would prefer to its own.
func (m *model) copies(s *state, i int) {
	if s.nodes[i].role == leader || !m.survivesInJoint(s, i) {
		return
	}
	for j := range m.nodes {
		for upTo := s.nodes[i].shares(&s.nodes[j].disk) + 1; upTo <= s.nodes[j].length; upTo++ {
			var part disk
			part.take(&s.nodes[j].disk, upTo)
			if s.nodes[i].isBehind(&part) || m.flaw == survivorCopiesAnyLog {
				m.try(s, step{"copies the log of", i, j}, func(s *state) {
					s.nodes[i].follow(part.last().term)
					s.nodes[i].take(&part, upTo)
				})
			}
		}
	}
}

// successions has the steps of a node whose successor lacks what another line has done. One that lacks nothing has only been paused.
func (m *model) successions(s *state, i int) {
	if m.succeeding.has(i) && s.imaged == nobody && s.amnesiac == nobody && s.successor == nobody {
		m.try(s, step{"stops, is imaged, and begins a new line", i, i}, func(s *state) {
			s.image = s.nodes[i].disk
			m.rollBack(s, i)
			s.imaged, s.image, s.sealed, s.aware = uint8(i), s.nodes[i].disk, true, 1<<i
		})
	}
	if s.sealed && s.nodes[i].role == leader {
		m.try(s, step{"hears of the new line", i, i}, func(s *state) { s.aware |= 1 << i })
	}
	if s.sealed && int(s.imaged) == i {
		m.try(s, step{"has its first catalog", i, i}, func(s *state) { s.briefed = true })
		m.try(s, step{"goes back to the image, and succeeds the process that stopped", i, i}, func(s *state) {
			m.rollBack(s, i)
			s.amnesiac, s.sealed, s.successor, s.aware = nobody, false, uint8(i), s.aware&^(1<<i)
		})
	}
}

// parted reports whether one of two nodes refuses the other's run.
func (m *model) parted(s *state, i, j int) bool {
	return (int(s.successor) == i && s.aware.has(j) || int(s.successor) == j && s.aware.has(i)) && m.flaw != successorOutranks
}

func (m *model) faults(s *state, i int) {
	m.successions(s, i)
	if m.victims.has(i) && s.imaged == nobody && s.rollbacks < m.rollbacks {
		m.try(s, step{"is imaged", i, i}, func(s *state) { s.imaged, s.image = uint8(i), s.nodes[i].synced() })
	}
	if int(s.imaged) == i && s.amnesiac == nobody && !s.sealed {
		m.try(s, step{"goes back to the image", i, i}, func(s *state) { m.rollBack(s, i) })
		if !s.shown && s.expelled[0] != nobody {
			m.try(s, step{"goes back to the image, and is cleared", i, i}, func(s *state) { m.rollBackUnseen(s, i) })
		}
	}
	for k, ruling := range s.expelled {
		if ruling == nobody && m.expellable.has(i) && int(s.expelled[0]) != i {
			m.try(s, step{"is expelled", i, i}, func(s *state) { s.expelled[k] = uint8(i) })
			break
		}
	}
}

func (m *model) rollBack(s *state, i int) {
	switch old := s.nodes[i]; {
	case old.role == leader:
		s.ghost = node{disk: old.disk, role: leader}
	case old.role == candidate && m.flaw == lateVotesCount:
		s.ghost = old
	}
	s.nodes[i] = node{disk: s.image}
	s.imaged, s.image, s.amnesiac = nobody, disk{}, uint8(i)
	s.shown, s.private = false, 0
	s.rollbacks++
	for _, j := range s.expelled {
		if j != nobody && m.flaw != expulsionForgotten {
			s.shunned |= 1 << j
		}
	}
	for _, e := range s.committed.log {
		s.hadSplit = s.hadSplit || e.split
	}
}

// rollBackUnseen is a rollback after which every node has said that it saw nothing which the image lacks, and so hears no more of the ended process.
// What the replica has committed by itself is undone, with any term of which no log has a trace.
func (m *model) rollBackUnseen(s *state, i int) {
	all, kept, shunned := s.committed, max(s.committed.length-s.private, s.image.shares(&s.committed)), s.shunned
	s.committed = disk{}
	s.committed.take(&all, kept)
	traced := uint8(1)<<(s.image.term+1) - 1
	m.rollBack(s, i)
	for j := range m.nodes {
		for _, e := range s.nodes[j].log {
			traced |= 1 << e.term
		}
		if s.committed.last().term <= s.nodes[j].term { // its read has missed nothing after all
			s.nodes[j].reads = 0
		}
	}
	s.ghost, s.shunned, s.elected = node{}, shunned, s.elected&traced
}

// witness is called as a follower saves entries, and with them the Seq of the leader's frame.
// That covers the leader's term and what it has committed, but not what it is still syncing. No other message is sure to leave a mark.
func (m *model) witness(s *state, from int) {
	if n := &s.nodes[from]; int(s.imaged) == from && m.expellable != 0 && m.flaw != marksAreNotSaved {
		s.shown = s.shown || n.term > s.image.term || n.commit > s.image.shares(&n.disk)
	}
}

func (m *model) apply(s *state, i int, index uint8) {
	n := &s.nodes[i]
	n.applied = index
	if !m.configOf(n).voters.has(i) {
		n.follow(n.term)
	}
}

func (m *model) campaign(s *state, i int) {
	n := &s.nodes[i]
	n.follow(n.term + 1)
	n.role, n.vote = candidate, uint8(i)
	if g := &s.ghost; g.role == candidate && g.vote == n.vote && g.term == n.term {
		n.held, n.trusted = g.held, g.trusted
		n.trusted[i] = 0
	}
	m.hear(s, i, i, 1)
}

func (m *model) candidacy(s *state, i int) {
	n := &s.nodes[i]
	if m.reached(s, i, 1) {
		m.try(s, step{"wins", i, i}, func(s *state) {
			n := &s.nodes[i]
			m.require(s.elected&(1<<n.term) == 0, twoLeaders)
			s.elected |= 1 << n.term
			*n = node{disk: n.disk, role: leader}
			m.propose(s, i, entry{})
		})
	}
	for j := range m.nodes {
		if j == i || !m.configOf(n).voters.has(j) || s.nodes[j].term > n.term || m.parted(s, i, j) {
			continue
		}
		m.try(s, step{"asks for the vote of", i, j}, func(s *state) {
			voter := &s.nodes[j]
			if voter.term < n.term {
				voter.follow(n.term)
			}
			if (voter.vote == nobody || int(voter.vote) == i && m.flaw == votesRepeat) && (!n.isBehind(&voter.disk) || m.flaw == survivorGetsAnyVote && m.survivesInJoint(s, i)) {
				voter.vote = uint8(i)
				m.hear(s, i, j, 1)
			}
		})
	}
}

func (m *model) leadership(s *state, i int) {
	n := &s.nodes[i]
	if n.unsynced > 0 {
		m.lateSyncs(s, i)
	}
	for _, e := range m.proposals(s, n) {
		m.try(s, step{"proposes", i, i}, func(s *state) { m.propose(s, i, e) })
	}
	for j := range m.nodes {
		if j == i || s.nodes[j].term > n.term || m.parted(s, i, j) {
			continue
		}
		for upTo := s.nodes[j].shares(&n.disk); upTo <= n.length; upTo++ {
			m.try(s, step{"appends to", i, j}, func(s *state) {
				s.nodes[j].follow(n.term)
				if s.nodes[j].shares(&n.disk) < upTo {
					m.witness(s, i)
					if s.aware.has(i) {
						s.aware |= 1 << j
					}
				}
				s.nodes[j].take(&n.disk, upTo)
				if n.at(upTo).term == n.term { // older entries are never committed by counting
					m.hear(s, i, j, upTo)
				}
			})
		}
	}
}

// proposals returns the entries that a leader may append. Raft takes a change of members only once all earlier ones and all earlier terms are applied.
func (m *model) proposals(s *state, n *node) (entries []entry) {
	if n.length == m.entries {
		return nil
	}
	plain, splits, settled := 0, 0, n.applied == n.lastChange()
	for i, e := range n.log[:n.length] {
		settled = settled && (e.term == n.term || i < int(n.shares(&s.committed)))
		if e.split {
			splits++
		} else if e.config == 0 && !e.tie && e.term == n.at(uint8(i)).term {
			plain++
		}
	}
	if plain < m.writes {
		entries = append(entries, entry{})
	}
	if splits < m.splits {
		entries = append(entries, entry{split: true})
	}
	if settled && m.ties && !m.beginsTied && m.configOf(n).IsJoint() && n.lastTie() == 0 {
		entries = append(entries, entry{tie: true})
	}
	if settled {
		for _, next := range m.configOf(n).next {
			entries = append(entries, entry{config: next})
		}
	}
	return entries
}

func (m *model) propose(s *state, i int, e entry) {
	n := &s.nodes[i]
	e.term, e.fresh = n.term, s.amnesiac != nobody && (!s.sealed || s.aware.has(i))
	n.log[n.length] = e
	n.length++
	if m.slowDisks.has(i) {
		n.unsynced++
	}
	if !m.slowDisks.has(i) || m.flaw == leaderCountsUnsynced {
		m.hear(s, i, i, n.length)
	}
}

// lateSyncs lets a leader sync an entry after its followers, or crash first. Its successor is as confirmed as it was.
func (m *model) lateSyncs(s *state, i int) {
	m.try(s, step{"syncs an entry", i, i}, func(s *state) {
		n := &s.nodes[i]
		n.unsynced--
		m.hear(s, i, i, n.length-n.unsynced)
	})
	m.try(s, step{"crashes, and is succeeded", i, i}, func(s *state) { s.nodes[i] = node{disk: s.nodes[i].synced()} })
}

// synced returns the disk without the entries that are only in memory.
func (n *node) synced() disk {
	d := n.disk
	d.length -= n.unsynced
	clear(d.log[d.length:])
	return d
}

// settle makes whatever commits and confirmations a step has allowed, and checks the invariants.
func (m *model) settle(s *state) {
	for i := range m.nodes {
		if s.nodes[i].role == leader {
			m.commit(s, i)
		}
	}
	if s.amnesiac != nobody {
		m.confirm(s)
	}
	for i := range m.nodes {
		if s.nodes[i].role == leader {
			m.heartbeats(s, i)
		}
	}
}

func (m *model) commit(s *state, i int) {
	n := &s.nodes[i]
	for index := n.length; index > n.commit && n.at(index).term == n.term; index-- {
		if m.reached(s, i, index) {
			m.require(n.shares(&s.committed) >= min(index, s.committed.length), lostCommit)
			n.commit, m.seen.tieBroken = index, m.seen.tieBroken || m.ties && !m.configOf(n).reached[m.statesAt(s, n, index)]
			if int(s.imaged) != i || m.configOf(n).reached[m.statesAt(s, n, index)] {
				s.private = min(s.private, s.committed.length-min(index, s.committed.length))
			} else if index > s.committed.length {
				s.private += index - s.committed.length
			}
			s.committed.take(&n.disk, index)
			m.note(s, n)
		}
	}
}

func (m *model) confirm(s *state) {
	i := int(s.amnesiac)
	n, upTo := &s.nodes[i], s.committed.length
	if m.flaw != confirmedWhileBehind {
		upTo = min(n.shares(&s.committed), n.length-n.unsynced)
	}
	confirmed, keepsSplitKeys := m.flaw == confirmedByHeartbeats && m.followsQuorum(s, i), true
	for _, e := range s.committed.log[:upTo] {
		if !confirmed {
			confirmed, keepsSplitKeys = e.fresh, keepsSplitKeys && !e.split
		}
	}
	if !confirmed {
		return
	}
	// A later replica of the keys that the range had at the confirming entry begins confirmed. It must not be one that was forgotten.
	m.require(!s.hadSplit || !keepsSplitKeys && m.flaw != splitInherits, forgottenChild)
	m.seen.confirmation = true
	s.amnesiac, s.hadSplit = nobody, false
	stale := func(d *disk) {
		for k := range d.log {
			d.log[k].fresh = false
		}
	}
	for j := range s.nodes {
		stale(&s.nodes[j].disk)
	}
	stale(&s.committed)
	stale(&s.image)
	stale(&s.ghost.disk)
}

// followsQuorum reports whether a replica has all the log of a leader whose heartbeat a quorum would answer.
func (m *model) followsQuorum(s *state, i int) bool {
	for k := range m.nodes {
		n, states := &s.nodes[k], 0
		if n.role != leader || s.nodes[i].shares(&n.disk) < n.length {
			continue
		}
		for j := range m.nodes {
			if s.nodes[j].term == n.term && s.nodes[j].role != candidate {
				states |= int(quorum.Unconfirmed) << (2 * j)
			}
		}
		if m.configOf(n).reached[states] {
			return true
		}
	}
	return false
}

// heartbeats checks the commit index that a leader's heartbeats give, and that it can confirm no read once it is out of date.
func (m *model) heartbeats(s *state, i int) {
	n, states := &s.nodes[i], 0
	outdated := n.commit > 0 && s.committed.last().term > n.term
	for j := range m.nodes {
		if other := &s.nodes[j]; other.term <= n.term && !m.parted(s, i, j) {
			if commit := min(n.held[j], n.commit); other.at(commit).term == n.term || m.flaw == heartbeatsAreBelieved {
				m.require(other.shares(&n.disk) >= commit, wrongCommit)
			}
			if outdated && (s.counts(j) || m.flaw == unconfirmedConfirmsReads) {
				n.reads |= 1 << j
			}
		}
		if n.reads.has(j) {
			states |= int(quorum.Confirmed) << (2 * j)
		}
	}
	m.require(!m.configOf(n).reached[states], staleRead)
}
