package node

import (
	"fmt"
	"maps"
	"slices"
	"sync"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/cluster/transport"
	"github.com/quarrytide/tidemark/internal/server/folder"
	"github.com/quarrytide/tidemark/internal/storage/replica"
)

// The catalog has the members' addresses, but it can change only once they have found each other. So each store counts
// its own changes of address, and of two reports of where a member is, the one with more moves is believed.

// countMove records the address at which this store is starting.
func (n *Node) countMove() error {
	id := n.folder.Identity()
	if id.Addr == n.Addr {
		return nil
	}
	// A folder of an earlier format has its address only among the members'.
	stayed := id.Addr == "" && slices.ContainsFunc(id.Members, func(m meta.Node) bool { return m.ID == id.Node && m.Addr == n.Addr })
	return n.folder.Update(func(id *folder.Identity) {
		if id.Addr = n.Addr; id.Node != 0 && !stayed {
			id.Moves, id.Moving, id.Proposal, id.Firm = id.Moves+1, true, 0, false
		}
	})
}

// hasMoved reports whether a store is at another address than its cluster last had for it.
func hasMoved(id folder.Identity) bool {
	return slices.ContainsFunc(id.Members, func(m meta.Node) bool { return m.ID == id.Node && m.Addr != id.Addr })
}

// identify opens the transport to the other members, once this store has been vouched for or has joined.
func (n *Node) identify() {
	id := n.folder.Identity()
	n.book.Learn(append(slices.Clone(id.Members), n.self()))
	n.firstMarks = map[base.NodeID]uint64{}
	for _, m := range id.Members {
		n.firstMarks[m.ID] = n.log.Load().Witnessed(m.ID)
	}
	h := &hearsay{node: n, unsaved: make(chan struct{}, 1), tellers: tray[base.NodeID]{filled: make(chan struct{}, 1)}}
	h.self = transport.Identity{Cluster: id.Cluster, Node: id.Node, Moves: id.Moves, Lineage: id.Lineage, Gaps: id.Gaps, Token: id.Token, Hearsay: id.Hearsay}
	n.transport.Identify(h.self, gate{n.book, n, h})
	go h.run()
}

// clusterToJoin returns the address of a node whose cluster a new store should join, or "" if no answer names one.
// A store that replaces one that was set aside knows some members, and joins no cluster but theirs, nor a splinter of it.
func clusterToJoin(answers map[string]peerInfo, known []meta.Node) (string, error) {
	isKnown := func(m meta.Node) bool {
		return slices.ContainsFunc(known, func(o meta.Node) bool { return o.Token == m.Token })
	}
	chosen := ""
	for addr, t := range answers {
		switch {
		case t.Cluster == "" || len(known) > 0 && (!slices.ContainsFunc(t.Members, isKnown) || t.isStrayFrom(known)):
		case chosen != "" && (answers[chosen].Cluster != t.Cluster || answers[chosen].Lineage != t.Lineage):
			return "", fmt.Errorf("the nodes at %s and %s belong to different clusters, so take one of them out of --join", min(chosen, addr), max(chosen, addr))
		case chosen == "" || t.outranks(answers[chosen]):
			chosen = addr
		}
	}
	return chosen, nil
}

// outranks reports whether a peer is a better one to join by than another: it alone serves, or else it knows of later members.
func (t peerInfo) outranks(o peerInfo) bool {
	if t.Serving != o.Serving {
		return t.Serving
	}
	return highestID(t.Members, t.LastNode) > highestID(o.Members, o.LastNode)
}

// callers holds the addresses from which members have asked to be vouched for.
type callers struct {
	mu    sync.Mutex
	addrs map[base.NodeID]string
}

// note records a member that has moved, and returns the addresses of all such. One that has not moved is told only of a copy of itself.
func (c *callers) note(q vouchQuestion, cluster string) []string {
	if q.Cluster != cluster {
		return nil
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if !q.Moved {
		if twin, called := c.addrs[q.Node]; called {
			return []string{twin}
		}
		return nil
	}
	if c.addrs == nil {
		c.addrs = map[base.NodeID]string{}
	}
	c.addrs[q.Node] = q.Addr
	return slices.Collect(maps.Values(c.addrs))
}

// search is what a starting member has found out about where the others are.
type search struct {
	cluster string
	self    meta.Node
	members []meta.Node // in which its own entry stays as it was saved
	callers []string    // other members that have moved, and that --join may not name
}

// leads returns the addresses to ask, besides those of the storage nodes and of --join.
func (s *search) leads() []string {
	if i := s.index(s.self.ID); i >= 0 {
		return append(slices.Clone(s.callers), s.members[i].Addr)
	}
	return s.callers
}

// follow takes the addresses of running members that have moved since this store last heard of them.
func (s *search) follow(callers []peerInfo, lineage uint32) {
	for _, t := range callers {
		if i := s.index(t.Node); i >= 0 && t.Lineage == lineage && t.Running && t.Token == s.members[i].Token && t.Moves > s.members[i].Moves {
			s.callers = append(s.callers, t.Addr)
		}
	}
}

func (s *search) index(id base.NodeID) int {
	return slices.IndexFunc(s.members, func(m meta.Node) bool { return m.ID == id })
}

// take learns from one round of answers, and returns those of the other members. If settled is false, the round
// has shown more to ask or two claims to one id, and the node must not start on it. An error means that it must not start at all.
func (s *search) take(answers map[string]peerInfo) (fellows []peerInfo, settled bool, err error) {
	byID := map[base.NodeID]peerInfo{}
	settled = true
	for _, t := range answers {
		switch other, seen := byID[t.Node]; {
		case t.Cluster != s.cluster:
		case t.Node == s.self.ID && t.Moves > s.self.Moves && !t.Running: // that copy is about to hear of this store, and stop, or else to run
			settled = false
		case t.Node == s.self.ID && t.Addr != s.self.Addr:
			return nil, false, fmt.Errorf("node %d is running at %s too, so one of the two folders is a copy: run only one of them", t.Node, t.Addr)
		case seen && other.Addr != t.Addr:
			settled = false
		case t.Node != s.self.ID:
			byID[t.Node] = t
		}
	}
	if !settled {
		return nil, false, nil
	}
	before, leads := slices.Clone(s.members), len(s.callers)
	for _, t := range byID {
		for _, m := range t.Members {
			if err := s.learn(m); err != nil {
				return nil, false, err
			}
		}
	}
	for _, t := range answers { // its own too, since it may be the one node that the others' --join names
		if t.Cluster == s.cluster {
			s.callers = append(s.callers, t.Callers...)
		}
	}
	for _, t := range byID {
		i := s.index(t.Node)
		if i >= 0 && t.Moves < s.members[i].Moves {
			continue // a folder that was left behind
		}
		if fellows = append(fellows, t); i >= 0 {
			s.members[i].Addr, s.members[i].Moves = t.Addr, t.Moves
		}
	}
	slices.Sort(s.callers)
	s.callers = slices.Compact(s.callers)
	return fellows, slices.Equal(before, s.members) && len(s.callers) == leads, nil
}

// addressHolder returns another member that some fellow reaches at this node's address, or zero.
func (s *search) addressHolder(fellows []peerInfo) base.NodeID {
	for _, t := range fellows {
		if t.Occupant != 0 && t.Occupant != s.self.ID {
			return t.Occupant
		}
	}
	return 0
}

func errLeftBehind(moved meta.Node) error {
	return fmt.Errorf("node %d has moved to %s, and this folder is from before that: start the folder that was moved, and keep this one stopped", moved.ID, moved.Addr)
}

// stopIfLeftBehind ends a running node if a list of members shows that a copy of its folder has taken its place.
func (n *Node) stopIfLeftBehind(members []meta.Node) {
	id := n.folder.Identity()
	for _, m := range members {
		if m.Token == id.Token && m.Moves > id.Moves && m.Addr != n.Addr {
			n.fail(errLeftBehind(m))
		}
	}
}

// learn takes in another member's report of a node.
func (s *search) learn(m meta.Node) error {
	i := s.index(m.ID)
	switch mine := m.ID == s.self.ID; {
	case mine && m.Moves > 0 && m.Moves >= s.self.Moves && m.Addr != s.self.Addr:
		return errLeftBehind(m)
	case mine && m.Moves > s.self.Moves:
		return fmt.Errorf("%w: it has forgotten a change of its address", replica.ErrWentBack)
	case i < 0:
		s.members = append(s.members, m)
	case !mine && m.Moves > s.members[i].Moves:
		s.members[i].Addr, s.members[i].Moves = m.Addr, m.Moves
	}
	return nil
}
