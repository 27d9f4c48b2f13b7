package placement

import "github.com/quarrytide/tidemark/internal/base"

// enoughPeers is how many nodes should share the work when one dies: they take over what it led,
// and rebuild what it held. Beyond that a peer is only a cost, since messages are coalesced by peer.
const enoughPeers = 12

// peers has, for each node, the others with which it shares a range.
type peers map[base.NodeID]map[base.NodeID]bool

// add enters the members that a range will have after a move.
func (ps peers) add(r Range, m Move) {
	members := r.remaining(m)
	if m.Add != 0 {
		members = append(members, m.Add)
	}
	for _, a := range members {
		if ps[a] == nil {
			ps[a] = map[base.NodeID]bool{}
		}
		for _, b := range members {
			if a != b {
				ps[a][b] = true
			}
		}
	}
}

// remaining returns the members that a move leaves in place.
func (r Range) remaining(m Move) []base.NodeID {
	members := make([]base.NodeID, 0, len(r.Descriptor.Replicas)+1)
	for _, member := range r.Descriptor.Replicas {
		if node := member.ID.Node(); node != m.Remove {
			members = append(members, node)
		}
	}
	return members
}

// keepPeersFew redirects a move to whichever of the equally empty nodes
// makes the fewest new peers for nodes that have enough.
func (p *planner) keepPeersFew(r Range, m Move) Move {
	if p.peers == nil { // most plans move nothing
		p.peers = peers{}
		for _, r := range p.ranges {
			if r.Moving != nil {
				p.peers.add(r, *r.Moving)
			} else {
				p.peers.add(r, Move{})
			}
		}
	}
	remaining, compare := r.remaining(m), p.byFullness(r)
	surplus := func(to base.NodeID) (count int) {
		for _, member := range remaining {
			if len(p.peers[member]) >= enoughPeers && !p.peers[member][to] {
				count++
			}
		}
		return count
	}
	least := surplus(m.Add)
	for i := 0; least > 0 && i < len(p.takers); i++ {
		id := p.takers[i]
		if _, present := r.Descriptor.On(id); !present && p.arrivals[id] < arrivalsPerNode && compare(id, m.Add) == 0 && surplus(id) < least {
			m.Add, least = id, surplus(id)
		}
	}
	p.peers.add(r, m)
	return m
}
