package node

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/control"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
)

// The methods in this file work while the meta group is down, and before this node serves.

// metaPatience is how long an operator's call waits for the meta group before it does without. It outlasts an election.
const metaPatience = 3 * time.Second

// knownMembers returns the members as far as this node knows them, without those that are lost.
func (n *Node) knownMembers() ([]meta.Node, error) {
	members := n.folder.Identity().Members
	if view := n.briefing.view.Load(); view != nil {
		members = view.Nodes
	}
	if len(members) == 0 {
		return nil, errStarting
	}
	return slices.DeleteFunc(n.book.Latest(members), func(m meta.Node) bool { return m.Lost }), nil
}

// askMetaBriefly is [Node.askMeta] for a caller who can do without an answer.
func (n *Node) askMetaBriefly(ctx context.Context, req *control.Request) (control.Response, error) {
	if n.member.Load() == nil {
		return control.Response{}, errStarting
	}
	ctx, cancel := context.WithTimeout(ctx, metaPatience)
	defer cancel()
	return n.askMeta(ctx, req)
}

// Survey implements [api.Cluster].
func (n *Node) Survey(ctx context.Context) (meta.Usage, error) {
	if resp, err := n.askMetaBriefly(ctx, &control.Request{Usage: true}); err == nil {
		return *resp.Usage, nil
	}
	members, err := n.knownMembers()
	if err != nil {
		return meta.Usage{}, err
	}
	reports := control.CallMembers(ctx, n.transport, members, func(base.NodeID) control.Order { return control.Order{Describe: true} })
	return control.UsageWithoutMeta(members, reports), nil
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
		if m := n.member.Load(); m != nil && order.Describe {
			report.Load = n.load(m)
			report.Describe(m.host)
		}
		reply(statemachine.Encode(nil, &report), nil)
	}()
}
