package node

import (
	"context"
	"errors"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/control"
	"github.com/quarrytide/tidemark/internal/cluster/route"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
)

// A node that is not acting as a member cannot reach the meta leader. It has a member ask on its behalf.

// guestMay reports whether a node that is no member may make a request.
func guestMay(req *control.Request) bool {
	return req.Command != nil && req.Command.Join != nil || req.Retire != nil || req.Member != "" || req.Spare != nil
}

// askVia is [Node.askMeta] by way of the node at addr, which passes the request on only if it belongs to that lineage of the cluster.
func (n *Node) askVia(ctx context.Context, addr, cluster string, lineage uint32, req *control.Request) (resp control.Response, err error) {
	ctx, cancel := context.WithTimeout(ctx, metaTime+vouchTime)
	defer cancel()
	body, err := n.transport.Call(ctx, addr, route.MethodGuest, statemachine.Encode(nil, &guestRequest{cluster, lineage, statemachine.Encode(nil, req)}))
	if err == nil {
		_, err = resp.UnmarshalMsg(body)
	}
	if err == nil && resp.Result.Err != nil {
		err = resp.Result.Err
	}
	return resp, err
}

// isGivenUp reports whether one of some peers serves without this store, and its meta leader confirms that it had the store and gave it up.
// Nothing less may end a store: a cluster that merely does not know it may be an earlier state of its own.
func (n *Node) isGivenUp(ctx context.Context, peers map[string]peerInfo) bool {
	id := n.folder.Identity()
	for addr, t := range peers {
		if t.mayDismiss(id, n.log.Load().Witnessed(t.Node)) {
			_, err := n.askVia(ctx, addr, id.Cluster, t.Lineage, &control.Request{Member: id.Token})
			if base.CodeOf(err) == base.NotFound {
				return true
			}
			break
		}
	}
	for addr, t := range peers {
		if t.Cluster == id.Cluster && t.Serving && !isMember(t.Members, id.Token) {
			n.Logger.Error(unknownAdvice, "peer", addr)
			break
		}
	}
	return false
}

const unknownAdvice = "a node serves without this one, and has not shown that it gave this one up, so this node's data stays in place. " +
	"If the cluster was rolled back on purpose, or this node was removed or replaced, move its folder aside and start it without. Keep that folder, which may have the only copy of some writes"

func (n *Node) serveGuest(body []byte, reply func([]byte, error)) {
	var guest guestRequest
	var req control.Request
	_, err := guest.UnmarshalMsg(body)
	if err == nil {
		_, err = req.UnmarshalMsg(guest.Request)
	}
	go func() {
		switch {
		case err != nil:
			reply(nil, err)
		case n.member.Load() == nil:
			reply(nil, errStarting)
		case guest.Cluster != n.folder.Identity().Cluster || guest.Lineage != n.folder.Identity().Lineage:
			reply(nil, errors.New("the node belongs to another cluster"))
		case n.objection.isToSplinter():
			reply(nil, errors.New("the node is from before most of its cluster joined"))
		case !guestMay(&req):
			reply(nil, errors.New("only a member may ask that"))
		default:
			resp, err := n.askMeta(context.Background(), &req)
			if resp.Result.Err != nil {
				err = nil // the guest finds the refusal in the response
			}
			reply(statemachine.Encode(nil, &resp), err)
		}
	}()
}
