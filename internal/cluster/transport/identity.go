package transport

import (
	"errors"
	"fmt"

	"github.com/quarrytide/tidemark/internal/base"
)

// Identity says who is at one end of a connection. An address alone says nothing: machines are reused, and folders are copied.
type Identity struct {
	Cluster string // empty until the node acts as a member
	Node    base.NodeID
	Moves   uint32 // how often the node's address has changed
	Lineage uint32 // the name that the cluster took when it last moved as a whole; each copy of a cluster has its own
	// Gaps lists the stretches of Seqs that the node's log has skipped. A peer that saw one of them knows that the log went back.
	Gaps [][2]uint64
	// Token names the store, since a cluster that has gone back gives its ids out again.
	Token string
	// Hearsay lists the latest gaps of other nodes.
	Hearsay []base.Gap
}

// Directory knows where the members are.
type Directory interface {
	// Admit says whether a member may be at the address that it advertises.
	Admit(id Identity, addr string) error
	// Met is told once that member has admitted this node too. Until then it may belong to a copy of the cluster.
	Met(id Identity, addr string)
}

type membership struct {
	Identity
	Directory
}

var errNoMember = errors.New("this node is not acting as a member of a cluster yet")

// Identify makes this node a member of a cluster. Until then it can use, and be asked, only the [Open] methods.
// A later call changes what later handshakes say.
func (t *Transport) Identify(self Identity, members Directory) {
	t.member.Store(&membership{self, members})
}

// Occupant returns the member to which this node is connected at addr, or zero if there is no connection.
func (t *Transport) Occupant(addr string) base.NodeID {
	t.mu.RLock()
	defer t.mu.RUnlock()
	if p := t.peers[target{addr: addr}]; p != nil && p.connected() {
		return p.link.conn.Load().node
	}
	return 0
}

// Probe is [Transport.Reachable], but also dials or pings addr, so that a later call knows better.
func (t *Transport) Probe(addr string) bool { return t.Send(addr, relayMethod, nil) }

func (t *Transport) helloTo(addr string) hello {
	h := hello{incarnation: t.incarnation, from: t.addr, to: addr}
	if m := t.member.Load(); m != nil {
		h.Identity = m.Identity
	}
	return h
}

// judge returns why a connection of some kind cannot be used, if it cannot. The other end logs the reason too.
func (t *Transport) judge(kind connKind, ours, theirs hello) error {
	if theirs.Cluster != "" && ours.Cluster == "" && t.called != nil {
		t.called(theirs.Identity, theirs.from)
	}
	switch {
	case kind == connOpen:
		return nil
	case ours.Cluster == "":
		return fmt.Errorf("the node at %s is not acting as a member of a cluster yet", ours.from)
	case theirs.Cluster == "":
		return fmt.Errorf("the node at %s is not acting as a member of a cluster yet", theirs.from)
	case ours.Cluster != theirs.Cluster:
		return fmt.Errorf("the nodes at %s and %s belong to different clusters", ours.from, theirs.from)
	case ours.Lineage != theirs.Lineage:
		return fmt.Errorf("the cluster was moved or copied, and only one of the nodes at %s and %s went with it", ours.from, theirs.from)
	case ours.incarnation == theirs.incarnation:
		return nil // this process, by another spelling of its address
	case ours.Node == theirs.Node:
		return fmt.Errorf("the nodes at %s and %s both claim to be node %d", ours.from, theirs.from, ours.Node)
	}
	return t.member.Load().Admit(theirs.Identity, theirs.from)
}

// met follows a handshake that both ends have accepted.
func (t *Transport) met(kind connKind, theirs hello) {
	if kind != connOpen && theirs.incarnation != t.incarnation {
		t.member.Load().Met(theirs.Identity, theirs.from)
	}
}
