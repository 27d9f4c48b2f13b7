package placement

import (
	"slices"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/storage/quorum"
)

// A replica that has restarted counts only beside all of the other voters of three. So a voter that stays silent
// is demoted to a learner, which leaves a pair that can confirm each other. It gets its vote back once it has caught up.
// If a pair loses a member, that one is expelled, and the other goes on from its own log, which has every write.

// voteChanges bounds the demotions and promotions under way at one leader. Each makes a range's replicas sync twice, and live writes share those disks.
const voteChanges = 64

// demote returns the move that takes the vote from a silent node, if the range then keeps a quorum of two or more.
// It need not wait for another move, which may take minutes.
func (p *planner) demote(r Range) (Move, bool) {
	return p.demoteOne(r, func(node base.NodeID) bool { return p.nodes[node].Silent })
}

// demoteCrashed is [planner.demote] for a range that a restart would otherwise stop. A crashed voter would return unconfirmed, so its vote is no loss.
func (p *planner) demoteCrashed(r Range) (Move, bool) {
	crashed := func(node base.NodeID) bool { return p.nodes[node].Crashed }
	return p.demoteOne(r, func(node base.NodeID) bool { return crashed(node) && quorum.NeedsToRestart(r.Descriptor, crashed) })
}

func (p *planner) demoteOne(r Range, of func(base.NodeID) bool) (Move, bool) {
	d := r.Descriptor
	i := slices.IndexFunc(d.Replicas, func(m base.Replica) bool { return !m.Learner && of(m.ID.Node()) })
	if i < 0 || r.Demoting || r.DemotionFailed || p.voteChanges[r.Leader] >= voteChanges || d.Voters() <= 2 || d.IsJoint() || !p.live.Serves(d) {
		return Move{}, false
	}
	return Move{Demote: d.Replicas[i].ID.Node()}, true
}

// Ruling expels one voter of a pair, so that the other can go on.
type Ruling struct {
	base.Expulsion
	Survivor base.ReplicaID
}

// PlanExpulsions returns the rulings for the pairs that have lost a member, and whose survivors are confirmed.
//
// A ruling cannot be taken back. So a range waits for its silent voter unless another node can take that one's place, or the voter is lost for good.
func PlanExpulsions(live Liveness, nodes []Node, ranges []Range) (rulings []Ruling) {
	var p *planner
	for _, r := range ranges {
		pair, ok := live.survivorOf(r.Descriptor)
		if !ok || live.isExpelled(r.Descriptor, pair.Expelled) {
			continue
		}
		if p == nil {
			p = newPlanner(Sets{}, live, nodes, nil)
		}
		if n := p.nodes[pair.Expelled]; n.Lost || n.Silent && p.canReplace(r, n.ID) {
			out, _ := r.Descriptor.On(pair.Expelled)
			survivor, _ := r.Descriptor.On(pair.Survivor)
			rulings = append(rulings, Ruling{base.Expulsion{Range: r.Descriptor.ID, Replica: out.ID}, survivor.ID})
		}
	}
	return rulings
}

// canReplace reports whether some node can take the place of a range's voter, now or once it is less busy.
func (p *planner) canReplace(r Range, voter base.NodeID) bool {
	return slices.ContainsFunc(r.Descriptor.Replicas, func(m base.Replica) bool { return m.Learner && p.nodes[m.ID.Node()].Up }) || p.candidate(r, voter) != 0
}
