package node

import (
	"cmp"
	"context"
	"errors"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/control"
	"github.com/quarrytide/tidemark/internal/cluster/identity"
	"github.com/quarrytide/tidemark/internal/cluster/route"
	"github.com/quarrytide/tidemark/internal/server/folder"
	"github.com/quarrytide/tidemark/internal/server/node/catalog"
	"github.com/quarrytide/tidemark/internal/server/node/directory"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
)

// A node that is not acting as a member cannot reach the meta leader. It has a member ask on its behalf.

// guestMay reports whether a node that is no member may make a request.
func guestMay(req *control.Request) bool {
	return req.Command != nil && req.Command.Join != nil || req.Retire != nil || req.Member != "" || req.Spare != nil
}

// sponsor is a member that asks for a guest, and the address at which it answered.
type sponsor struct {
	identity.Report
	at string
}

var errNoSponsor = base.Errorf(base.Unavailable, "no other node of the cluster answers")

// findSponsor asks a few of the nodes that this one knows of, and those that have called it.
func (n *Node) findSponsor(ctx context.Context) (sponsor, error) {
	self := n.report()
	answers := n.askPeers(ctx, append(sample(n.addresses(self.Roster.Members)), sample(n.callers.take())...))
	addr, err := identity.Sponsor(self, answers)
	if addr == "" {
		return sponsor{}, cmp.Or[error](err, errNoSponsor)
	}
	return sponsor{answers[addr], addr}, nil
}

// askVia is [catalog.Client.Ask] by way of a member, which passes the request on only if it still belongs to the cluster that it reported.
func (n *Node) askVia(ctx context.Context, via sponsor, req *control.Request) (resp control.Response, err error) {
	ctx, cancel := context.WithTimeout(ctx, catalog.CallTime+askTime)
	defer cancel()
	guest := &guestRequest{cmp.Or(n.folder.Identity().Cluster, via.Cluster), via.Lineage.Name, statemachine.Encode(nil, req)}
	body, err := n.transport.Call(ctx, via.at, route.MethodGuest, statemachine.Encode(nil, guest))
	if err == nil {
		_, err = resp.UnmarshalMsg(body)
	}
	if err == nil && resp.Result.Err != nil {
		err = resp.Result.Err
	}
	return resp, err
}

// askAboutDismissal returns an error if the cluster has given this store up, or now does. A decision only says whom to ask:
// nothing less than the word of a meta leader that had the store's token may end it.
func (n *Node) askAboutDismissal(ctx context.Context, v identity.Decision, answers identity.Answers) error {
	if v.Successor != "" {
		via := sponsor{answers[v.Successor], v.Successor}
		if _, err := n.retireVia(ctx, via); err != nil {
			n.Logger.Warn("the cluster that has outgrown this folder does not give it up yet", "error", err)
			return nil
		}
		// The new store joins by that cluster's members.
		return errors.Join(errOutgrown, n.folder.Update(func(id *folder.Identity) { id.SetRoster(via.Roster) }), n.folder.MarkOutgrown())
	}
	if v.Dismisser != "" && n.wasGivenUp(ctx, sponsor{answers[v.Dismisser], v.Dismisser}) {
		return errGivenUp
	}
	return nil
}

func (n *Node) wasGivenUp(ctx context.Context, via sponsor) bool {
	_, err := n.askVia(ctx, via, &control.Request{Member: n.folder.Identity().Token})
	return base.CodeOf(err) == base.NotFound
}

func (n *Node) serveGuest(body []byte, reply func([]byte, error)) {
	var guest guestRequest
	var req control.Request
	_, err := guest.UnmarshalMsg(body)
	if err == nil {
		_, err = req.UnmarshalMsg(guest.Request)
	}
	go func() {
		switch refusal := n.directory.Refusal(); {
		case err != nil:
			reply(nil, err)
		case n.member.Load() == nil:
			reply(nil, directory.ErrStarting)
		case guest.Cluster != n.folder.Identity().Cluster || guest.Lineage != n.folder.Identity().LineageName:
			reply(nil, errors.New("the node belongs to another cluster"))
		case refusal != nil:
			reply(nil, refusal)
		case !guestMay(&req):
			reply(nil, errors.New("only a member may ask that"))
		default:
			resp, err := n.catalog.Ask(n.life, &req)
			if resp.Result.Err != nil {
				err = nil // the guest finds the refusal in the response
			}
			reply(statemachine.Encode(nil, &resp), err)
		}
	}()
}
