package node

import (
	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/control"
	"github.com/quarrytide/tidemark/internal/cluster/route"
	"github.com/quarrytide/tidemark/internal/server/node/directory"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
	"github.com/quarrytide/tidemark/internal/system/contain"
	"github.com/quarrytide/tidemark/internal/system/transport"
)

// handlePeers sets the handlers of all that other nodes may send.
func (n *node) handlePeers() {
	t := n.transport
	t.Handle(route.MethodReport, n.peers.ServeReport)
	t.Handle(route.MethodWitness, n.peers.ServeReport)
	t.Handle(route.MethodInit, n.joiner.ServeInit)
	t.Handle(route.MethodGuest, n.peers.ServeGuest)
	t.Handle(route.MethodOrder, n.operator.ServeOrder)
	t.Handle(route.MethodRefound, n.operator.ServeRecovery)
	t.Handle(route.MethodRecovery, n.serveRecovery)
	t.Handle(route.MethodLeases, n.leases.Serve)
	t.Handle(route.MethodPoke, func([]byte, func([]byte, error)) { n.directory.RequestHeartbeat() })
	t.Handle(route.MethodMeta, func(body []byte, reply func([]byte, error)) {
		if n.directory.Refusal() != nil {
			reply(statemachine.Encode(nil, &control.Response{Elsewhere: true}), nil)
		} else {
			n.meta.Serve(body, reply, n.metaGuess)
		}
	})
	t.Handle(route.MethodRaft, func(frame []byte, _ func([]byte, error)) {
		if m := n.member.Load(); m != nil {
			m.host.Receive(frame)
		}
	})
	t.Handle(route.MethodRange, n.serveRange)
	t.Handle(route.MethodUnhurried, n.serveRange)
	t.SetPace(route.MethodUnhurried, transport.Unhurried)
	t.SetPace(route.MethodRead, transport.AtOnce)
	t.SetPace(route.MethodQuestion, transport.AtOnce)
	t.Handle(route.MethodRead, n.serveRange)
	t.Handle(route.MethodQuestion, func(question []byte, reply func([]byte, error)) {
		if m := n.member.Load(); m != nil {
			reply(n.book.Confirmer.Answer(m.host, question), nil)
		} else {
			reply(nil, directory.ErrStarting)
		}
	})
	t.Handle(route.MethodObserve, func(frame []byte, reply func([]byte, error)) {
		if m := n.member.Load(); m != nil {
			go func() { reply(contain.Value(func() ([]byte, error) { return m.host.Answer(frame) })) }()
		} else {
			reply(nil, directory.ErrStarting)
		}
	})
	t.Handle(route.MethodRunning, func(body []byte, reply func([]byte, error)) {
		if m := n.member.Load(); m != nil {
			reply(m.keeper.ServeRunning(body))
		} else {
			reply(nil, directory.ErrStarting)
		}
	})
}

func (n *node) serveRange(body []byte, reply func([]byte, error)) {
	if m := n.member.Load(); m != nil {
		m.router.Serve(body, reply)
	} else {
		route.Decline(reply)
	}
}

// metaGuess returns the address of the meta leader, as far as this node knows.
func (n *node) metaGuess() string {
	if m := n.member.Load(); m != nil {
		if r := m.host.Replica(base.MetaRange); r != nil && r.Leadership().Node != 0 {
			return n.book.Addr(r.Leadership().Node)
		}
	}
	known, _ := n.ranges.Find("")
	return n.book.Addr(known.Leader)
}

func (n *node) serveRecovery(body []byte, reply func([]byte, error)) {
	if m := n.member.Load(); m != nil {
		go func() { reply(contain.Value(func() ([]byte, error) { return m.keeper.ServeRecovery(n.life, body) })) }()
	} else {
		reply(nil, directory.ErrStarting)
	}
}
