package node

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/control"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/server/logging"
	"github.com/quarrytide/tidemark/internal/server/node/directory"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
	"github.com/quarrytide/tidemark/internal/system/wait"
)

// The methods in this file work while the meta group is down, and before this node serves.

const (
	// metaPatience is how long an operator's call waits for the meta group before it does without. It outlasts an election.
	metaPatience = 3 * time.Second
	// recordEvery is how often a node offers an operator's word to a meta group that is down.
	recordEvery = 500 * time.Millisecond
)

// callMembers gives an order to each member that is not lost, and returns those members and the answers.
func (n *Node) callMembers(ctx context.Context, orderFor func(base.NodeID) control.Order) ([]meta.Node, map[base.NodeID]*control.Report, error) {
	members, err := n.peers.Members()
	members = slices.DeleteFunc(members, func(m meta.Node) bool { return m.Lost })
	return members, control.CallMembers(ctx, n.transport, members, orderFor), err
}

// askMetaBriefly is [catalog.Client.Ask] for a caller who can do without an answer.
func (n *Node) askMetaBriefly(ctx context.Context, req *control.Request) (control.Response, error) {
	if n.member.Load() == nil {
		return control.Response{}, directory.ErrStarting
	}
	ctx, cancel := context.WithTimeout(ctx, metaPatience)
	defer cancel()
	return n.catalog.Ask(ctx, req)
}

// Survey implements [api.Cluster].
func (n *Node) Survey(ctx context.Context) (meta.Usage, error) {
	if resp, err := n.askMetaBriefly(ctx, &control.Request{Usage: true}); err == nil {
		return *resp.Usage, nil
	}
	members, reports, err := n.callMembers(ctx, func(base.NodeID) control.Order { return control.Order{Describe: true} })
	return control.UsageWithoutMeta(members, reports), err
}

// Runs implements [api.Cluster].
func (n *Node) Runs(ctx context.Context) (map[base.NodeID]int64, error) {
	return n.vouchFor(ctx, nil)
}

// Vouch implements [api.Cluster].
func (n *Node) Vouch(ctx context.Context, runs map[base.NodeID]int64) (map[base.NodeID]int64, error) {
	running, err := n.vouchFor(ctx, runs)
	maps.DeleteFunc(running, func(id base.NodeID, started int64) bool { return runs[id] != started })
	if err == nil && len(running) == 0 {
		err = base.Errorf(base.PreconditionFailed, "none of those processes is running, so vouch again for those that are")
	}
	return running, err
}

// vouchFor passes the operator's word on to some processes, and returns all that are running.
func (n *Node) vouchFor(ctx context.Context, runs map[base.NodeID]int64) (map[base.NodeID]int64, error) {
	_, reports, err := n.callMembers(ctx, func(id base.NodeID) control.Order { return control.Order{Vouch: runs[id]} })
	running := map[base.NodeID]int64{}
	for id, report := range reports {
		running[id] = report.Load.Started
	}
	return running, err
}

// GiveUpNode implements [api.Cluster]. The meta group does what follows from the word if it can, since it finds each survivor a partner first.
func (n *Node) GiveUpNode(ctx context.Context, id base.NodeID) (recorded bool, _ error) {
	if _, err := n.askMetaBriefly(ctx, &control.Request{Command: &meta.Command{GiveUp: id}}); !isUnanswered(err) {
		return err == nil, err
	}
	members, err := n.peers.Members()
	if err != nil {
		return false, err
	}
	target := slices.DeleteFunc(members, func(m meta.Node) bool { return m.ID != id })
	if len(target) == 0 {
		return false, base.Errorf(base.NotFound, "this node knows no node %d, and the meta group is down", id)
	}
	if n.anyRuns(ctx, target) {
		return false, control.ErrRunning(target[0])
	}
	_, _, _ = n.callMembers(n.life, func(base.NodeID) control.Order { return control.Order{GiveUp: id} }) // it has just listed the members
	n.takeGiveUp(id)                                                                                      // in case it cannot reach itself

	for range 2 {
		if err = n.recordGiveUp(ctx, id); !isUnanswered(err) {
			return err == nil, err
		}
	}
	return false, nil
}

func (n *Node) anyRuns(ctx context.Context, members []meta.Node) bool {
	return len(control.CallMembers(ctx, n.transport, members, func(base.NodeID) control.Order { return control.Order{} })) > 0
}

// repeatGiveUp passes a word on to the members that this node is connected to, unless the node that was given up is running.
// The meta group may be waiting for it, and may have been out of reach when it was given.
func (n *Node) repeatGiveUp(id base.NodeID) {
	members, _ := n.peers.Members() // without any, there is nobody to tell
	if !n.anyRuns(n.life, slices.DeleteFunc(slices.Clone(members), func(m meta.Node) bool { return m.ID != id })) {
		connected := slices.DeleteFunc(members, func(m meta.Node) bool { return m.ID == id || n.transport.Occupant(m.Addr) != m.ID })
		control.CallMembers(n.life, n.transport, connected, func(base.NodeID) control.Order { return control.Order{GiveUp: id} })
	}
}

// recordGiveUp offers the meta group a word that was given while it was down.
func (n *Node) recordGiveUp(ctx context.Context, id base.NodeID) error {
	_, err := n.askMetaBriefly(ctx, &control.Request{Command: &meta.Command{GiveUp: id}, Belated: true})
	return err
}

// settleGiveUp waits for the meta group to record a word that this node acts on, and takes the word back if it will not.
// So no node goes on shunning one that the others count on.
func (n *Node) settleGiveUp(id base.NodeID) {
	err := n.recordGiveUp(n.life, id)
	for isUnanswered(err) && wait.For(n.life, recordEvery) == nil {
		n.repeatGiveUp(id)
		err = n.recordGiveUp(n.life, id)
	}
	if err == nil || n.life.Err() != nil {
		return
	}
	n.Logger.Warn("a node that was given up is running again, and stays a member since the cluster needs it", "target", id, "cause", err)
	n.word.takeBack(id)
	n.member.Load().host.TakeBack(id)
}

func isUnanswered(err error) bool {
	code := base.CodeOf(err)
	return code == base.Unavailable || code == base.OutcomeUnknown
}

// serveOrder answers a node at which an operator has called.
func (n *Node) serveOrder(body []byte, reply func([]byte, error)) {
	var order control.Order
	if _, err := order.UnmarshalMsg(body); err != nil {
		reply(nil, err)
		return
	}
	if order.Token != n.folder.Identity().Token {
		reply(nil, errors.New("another store answers at that address"))
		return
	}
	go func() {
		report := control.Report{Load: meta.Load{Started: n.started.UnixMicro()}}
		if order.Vouch == report.Load.Started {
			n.takeVouch()
		}
		if order.GiveUp != 0 {
			n.takeGiveUp(order.GiveUp)
		}
		if m := n.member.Load(); m != nil && order.Describe {
			report.Load = n.load(m)
			report.Describe(m.host)
		}
		if why := n.directory.Refusal(); why != nil {
			report.Load.Waiting = why.Message
		}
		reply(statemachine.Encode(nil, &report), nil)
	}()
}

// takeVouch acts on an operator's word that this node's disk has not gone back.
func (n *Node) takeVouch() {
	logging.Audit(n.Logger, "an operator has vouched for this node's disk")
	if n.inquiry.AcceptLoss() {
		return
	}
	n.word.vouch()
	n.passWordOn()
}

// takeGiveUp acts on an operator's word that another node will never run again.
func (n *Node) takeGiveUp(id base.NodeID) {
	if n.word.giveUp(id) {
		logging.Audit(n.Logger, "an operator has given up a node", "target", id)
		n.passWordOn()
		go n.settleGiveUp(id)
	}
}

// passWordOn tells the replicas what an operator has said, which may have been before they started.
func (n *Node) passWordOn() {
	m := n.member.Load()
	if m == nil {
		return
	}
	vouched, givenUp := n.word.given()
	if vouched {
		m.host.Vouch()
		n.directory.RequestHeartbeat()
	}
	for _, id := range givenUp {
		m.host.GiveUp(id)
	}
}

// deletedReplicas returns those of this node's expelled replicas that it no longer has.
func (m *member) deletedReplicas(expelled []base.Expulsion) []base.Expulsion {
	return slices.DeleteFunc(slices.Clone(expelled), func(e base.Expulsion) bool { return e.Replica.Node() != m.host.Node || m.host.Holds(e) })
}
