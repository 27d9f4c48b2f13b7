package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"

	"github.com/quarrytide/tidemark/internal/base"
)

// Identity says who is at one end of a connection. An address alone says nothing: machines are reused, and folders are copied.
type Identity struct {
	Cluster string // empty until the node acts as a member
	Lineage uint32 // tells a cluster from its clones
	Node    base.NodeID
	Token   string // names the store, since a cluster that has gone back gives its ids out again
	Moves   uint32 // how often the node has changed its address
	Run     uint64 // the number of this process's [base.Run]
	Skipped base.Skipped
}

type membership struct {
	Identity
	admit func(peer Identity, addr string) error
}

var errNoMember = errors.New("this node is not acting as a member of a cluster yet")

// Identify makes this node a member of a cluster. Until then it can use, and be asked, only the [Open] methods.
// Unless admit is nil, it says why a node of the same cluster and lineage is refused, if it is.
func (t *Transport) Identify(self Identity, admit func(peer Identity, addr string) error) {
	t.runs.learning.Lock()
	defer t.runs.learning.Unlock()
	t.runs.learn(self.Node, base.Run{Number: self.Run, Process: t.incarnation, Addr: t.addr})
	t.member.Store(&membership{self, admit})
}

// Process returns the random number that tells this process from any other.
func (t *Transport) Process() uint64 { return t.incarnation }

// Occupant returns the member to which this node is connected at addr, or zero if there is no connection.
func (t *Transport) Occupant(addr string) base.NodeID {
	t.mu.RLock()
	defer t.mu.RUnlock()
	if p := t.peers[target{addr: addr}]; p != nil && p.connected() {
		return p.link.conn.Load().node
	}
	return 0
}

// Knock returns who answers at an address, on a connection of its own. Unlike any call, it really dials this node's own address.
func (t *Transport) Knock(ctx context.Context, addr string) (_ Identity, process uint64, _ error) {
	raw, err := t.dial(ctx, addr, connOpen, connectTimeout)
	if err != nil {
		return Identity{}, 0, err
	}
	defer raw.Close()
	defer context.AfterFunc(ctx, func() { raw.Close() })()
	_, theirs, err := t.greet(tls.Client(raw, t.tls), connOpen, addr)
	return theirs.Identity, theirs.incarnation, err
}

// Probe is [Transport.Reachable], but also dials or pings addr, so that a later call knows better.
func (t *Transport) Probe(addr string) bool { return t.Send(addr, relayMethod, nil) }

func (t *Transport) helloTo(addr string) hello {
	h := hello{incarnation: t.incarnation, versions: versions{t.Version(), t.latest}, from: t.addr, to: addr}
	if m := t.member.Load(); m != nil {
		h.Identity = m.Identity
	}
	return h
}

// judge returns why a connection of some kind cannot be used, if it cannot. The other end logs the reason too.
func (t *Transport) judge(kind connKind, ours, theirs hello) error {
	if err := objectToVersions(ours, theirs); err != nil {
		t.log.Error("refused a peer", "addr", theirs.from, "cause", err)
		return err
	}
	if kind == connOpen {
		return nil
	}
	err := t.objectTo(ours, theirs)
	if err == nil {
		return t.Raise(theirs.has)
	}
	if theirs.Cluster != "" && t.refused != nil {
		t.refused(theirs.Identity, theirs.from)
	}
	return err
}

func (t *Transport) objectTo(ours, theirs hello) error {
	switch {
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
	if admit := t.member.Load().admit; admit != nil {
		if err := admit(theirs.Identity, theirs.from); err != nil {
			return err
		}
	}
	return t.objectToRun(theirs.Node, theirs.run())
}

// met follows a handshake that both ends have accepted.
func (t *Transport) met(kind connKind, theirs hello) {
	if kind != connOpen {
		t.Learn(map[base.NodeID]base.Run{theirs.Node: theirs.run()})
	}
}
