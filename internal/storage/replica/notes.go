package replica

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/storage/quorum"
	"github.com/quarrytide/tidemark/internal/system/wait"
)

// The answers of a node that has pledged count as those of an unconfirmed replica, until the meta group has noted how far its log had come.
// So an entry commits once all three voters have it, or else after that note. Such an answer has the number of its sender's run in RejectHint.
//
// A node whose log reaches its last note is covered: its unconfirmed replicas' answers may be noted too, and then count as confirmed, but in no pair.
// It may have forgotten answers that were not noted, on which only a larger quorum rested. Package quorum has the model.

// A leader waits for a voter that has kept up so far for straggleRounds of its usual rounds, within some bounds, before it asks for a note.
// On full cores a note takes as long as that voter would, and would only add to their work.
const (
	straggleTime     = 5 * time.Millisecond
	mostStraggleTime = 100 * time.Millisecond
	straggleRounds   = 4
	// usualWeight is how many rounds the usual one is about the mean of.
	usualWeight = 256
)

// pledging belongs to the stepper.
type pledging struct {
	bound   bool // the node has pledged, or may have
	covered bool
	usual   time.Duration // from the first answer for an entry to the last, if no note came between
	waiting []*group      // those that a note may help
}

// notable is what a note would do for one of a group's members.
type notable struct {
	run            uint64 // of its last answer that may be noted
	asked, granted uint64 // the index of that answer, and of the last that was
}

// Bind makes this node's answers wait for notes, or lets them go. It returns a Seq that covers all those which were given before.
func (h *Host) Bind(bound bool) (seq uint64, _ error) {
	if err := h.inRaft(func() { h.raft.pledging.bound = bound }); err != nil {
		return 0, err
	}
	if err := h.inRaft(func() {}); err != nil { // by the next round, the writer has the jobs of that one
		return 0, err
	}
	err := h.writer.Exclusively(func() {})
	return h.Log.Seq(), err
}

// Cover says that the log reaches the node's last note, and that no earlier run will get another.
func (h *Host) Cover() { h.steps.Push(func() { h.raft.pledging.covered = true }) }

// Trusts reports whether this node's replica of each of some ranges is confirmed, or would begin so.
func (h *Host) Trusts(ranges []base.Descriptor) bool {
	all := make(chan bool, 1)
	err := h.inRaft(func() {
		all <- !slices.ContainsFunc(ranges, func(d base.Descriptor) bool { return !h.raft.trust.covers(d) })
	})
	return err == nil && <-all
}

// notableRun returns the run to name in this replica's answers, or zero if they need no note, or can have none.
func (g *group) notableRun() uint64 {
	p, h := &g.stepper.pledging, g.host
	switch {
	case !p.bound || g.rangeID == base.MetaRange:
	case g.Confirmed() || p.covered && (h.Uncovered == nil || !h.Uncovered(g.rangeID)):
		return h.Run
	}
	return 0
}

// awaitNote takes a member's answer that may be noted. A pre-vote binds nobody, and needs no note.
func (g *group) awaitNote(p *peer, run, index uint64) {
	if p.note.run != run {
		p.note.run, p.note.asked = run, 0
	}
	p.note.asked = max(p.note.asked, index)
	if g.ballot.answer == raftpb.MsgPreVoteResp {
		p.note.granted = index
	}
}

// considerNote is called after an answer. It times one that waits, which stands for the later ones.
func (g *group) considerNote() {
	var told, asked uint64
	waiting := 0
	for _, p := range g.peers {
		told, asked = max(told, p.told), max(asked, p.note.asked)
		if p.note.asked > p.told {
			waiting++
		}
	}
	s := g.stepper
	if g.timed.index != 0 && told >= g.timed.index {
		took := min(s.now-g.timed.since, s.pledging.patience())
		s.pledging.usual += (took - s.pledging.usual) / usualWeight
		g.timed = timedAnswer{}
	}
	if waiting == 0 {
		return
	}
	if g.timed.index == 0 {
		g.timed = timedAnswer{asked, s.now}
	}
	if !g.wantsNote {
		g.wantsNote, s.pledging.waiting = true, append(s.pledging.waiting, g)
		wait.Signal(g.host.notesWanted)
	}
	if g.lacksVoter() {
		wait.Signal(g.host.notesUrgent)
	}
}

func (p *pledging) patience() time.Duration {
	return min(max(straggleRounds*p.usual, straggleTime), mostStraggleTime)
}

type timedAnswer struct {
	index uint64
	since time.Duration
}

// lacksVoter reports whether some voter is not worth waiting for: the last commit did without it or, in an election, it is down.
func (g *group) lacksVoter() bool {
	return slices.ContainsFunc(g.descriptor.Load().Replicas, func(m base.Replica) bool {
		if m.Learner {
			return false
		} else if !g.leading {
			return m.ID != g.id && !g.host.Network.Alive(m.ID.Node())
		}
		p := g.peer(m.ID)
		return p != nil && p.held < g.hard.Commit
	})
}

// gainsByNote reports whether the answers so far would be a quorum for more, once they were noted.
func (g *group) gainsByNote() bool {
	agreed := g.agreedIndex()
	return slices.ContainsFunc(g.peers, func(candidate *peer) bool {
		index := candidate.note.asked
		return index > agreed && g.isQuorum(func(p *peer) quorum.State { return g.stateIfNoted(p, index, p.note.asked) })
	})
}

// claim is an answer that waits for the note under way.
type claim struct {
	group  *group
	ballot ballot
	peer   *peer
	notable
}

// takeClaims returns the answers that have waited long enough, and whether others are left.
func (s *stepper) takeClaims() (claims []claim, more bool) {
	s.pledging.waiting = slices.DeleteFunc(s.pledging.waiting, func(g *group) bool {
		if g.timed.index != 0 && !g.halted() && s.now-g.timed.since < s.pledging.patience() && !g.lacksVoter() {
			return false
		}
		g.wantsNote = !g.halted() && g.ballot == ballotOf(g.raft.BasicStatus()) && g.gainsByNote()
		if g.wantsNote {
			for _, p := range g.peers {
				if p.note.asked > p.note.granted {
					claims = append(claims, claim{g, g.ballot, p, p.note})
				}
			}
		}
		return !g.wantsNote
	})
	return claims, len(s.pledging.waiting) > 0
}

// notesFor returns one for each run that has a claim. A mark covers every answer that has come.
func (h *Host) notesFor(claims []claim) (notes []base.Note) {
	for _, c := range claims {
		note := base.Note{Node: c.peer.id.Node(), Run: c.run}
		if slices.ContainsFunc(notes, func(o base.Note) bool { return o.Node == note.Node && o.Run == note.Run }) {
			continue
		}
		note.Seq = h.Log.Witnessed(note.Node)
		if note.Node == h.Node {
			note.Seq = h.Log.Seq()
		}
		notes = append(notes, note)
	}
	return notes
}

// grant counts the claims whose notes the meta group has taken. A run that is over gets no other try.
func grant(claims []claim, taken []base.Note) {
	for _, c := range claims {
		g, p := c.group, c.peer
		if g.halted() || g.ballot != c.ballot {
			continue
		}
		if slices.ContainsFunc(taken, func(o base.Note) bool { return o.Node == p.id.Node() && o.Run == c.run }) {
			p.note.granted = max(p.note.granted, c.asked)
		} else if p.note.run == c.run {
			p.note.asked = p.note.granted
		}
		g.timed = timedAnswer{}
		g.touch()
	}
}

// askForNotes has one request under way at a time, for all of the node's groups.
func (h *Host) askForNotes() {
	for more := false; h.ctx.Err() == nil; {
		if !more {
			select {
			case <-h.notesWanted:
			case <-h.ctx.Done():
			}
		}
		var claims []claim
		if h.inRaft(func() { claims, more = h.raft.takeClaims() }) != nil {
			return
		}
		if len(claims) == 0 {
			select {
			case <-h.notesUrgent:
			case <-time.After(straggleTime):
			}
			continue
		}
		taken, err := h.Note(h.ctx, h.notesFor(claims))
		if err != nil {
			_ = wait.For(h.ctx, straggleTime) // the loop looks at that
			continue
		}
		_ = h.inRaft(func() { grant(claims, taken) }) // likewise
	}
}

// leastOfThree is [group.agreedIndex] for the usual case: three confirmed voters that have pledged, and no note that is ahead of the slowest.
func (g *group) leastOfThree() (least uint64, only bool) {
	members := g.descriptor.Load().Replicas
	if len(members) != 3 || len(g.peers) != 3 {
		return 0, false
	}
	least = min(g.peers[0].held, g.peers[1].held, g.peers[2].held)
	for _, p := range g.peers {
		if !slices.Contains(members, base.Replica{ID: p.id}) || p.sure != p.held || max(p.trusted, p.note.granted) > least || p.id == g.id && g.notableRun() == 0 {
			return 0, false
		}
	}
	return least, true
}
