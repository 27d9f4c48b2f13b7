package peers

import (
	"cmp"
	"context"
	"errors"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/control"
	"github.com/quarrytide/tidemark/internal/cluster/identity"
	"github.com/quarrytide/tidemark/internal/cluster/route"
	"github.com/quarrytide/tidemark/internal/server/node/catalog"
	"github.com/quarrytide/tidemark/internal/server/node/directory"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
)

// A node that is not acting as a member cannot reach the meta leader. It has a member ask on its behalf.

// guestMay reports whether a node that is no member may make a request.
func guestMay(req *control.Request) bool {
	return req.Command != nil && req.Command.Join != nil || req.Retire != nil || req.Member != "" || req.Spare != nil
}

// Sponsor is a member that asks for a guest, and the address at which it answered.
type Sponsor struct {
	identity.Report
	at string
}

// ErrNoSponsor is the error of [Service.FindSponsor] when no member has answered.
var ErrNoSponsor = base.Errorf(base.Unavailable, "no other node of the cluster answers")

// SponsorAt returns the member that answered at an address.
func SponsorAt(answers identity.Answers, addr string) Sponsor { return Sponsor{answers[addr], addr} }

// FindSponsor asks a few of the nodes that this one knows of, and those that have called it.
func (s *Service) FindSponsor(ctx context.Context) (Sponsor, error) {
	self := s.Report()
	answers := s.Ask(ctx, append(Sample(s.Addresses(self.Roster.Members)), Sample(s.callers.take())...))
	addr, err := identity.Sponsor(self, answers)
	if addr == "" {
		return Sponsor{}, cmp.Or[error](err, ErrNoSponsor)
	}
	return SponsorAt(answers, addr), nil
}

// AskVia is [catalog.Client.Ask] by way of a member, which passes the request on only if it still belongs to the cluster that it reported.
func (s *Service) AskVia(ctx context.Context, via Sponsor, req *control.Request) (resp control.Response, err error) {
	ctx, cancel := context.WithTimeout(ctx, catalog.CallTime+AskTime)
	defer cancel()
	guest := &guestRequest{cmp.Or(s.cfg.Folder.Identity().Cluster, via.Cluster), via.Lineage.Name, statemachine.Encode(nil, req)}
	body, err := s.cfg.Transport.Call(ctx, via.at, route.MethodGuest, statemachine.Encode(nil, guest))
	if err == nil {
		_, err = resp.UnmarshalMsg(body)
	}
	if err == nil && resp.Result.Err != nil {
		err = resp.Result.Err
	}
	return resp, err
}

// WasGivenUp reports whether the meta leader says that this store is no member.
func (s *Service) WasGivenUp(ctx context.Context, via Sponsor) bool {
	_, err := s.AskVia(ctx, via, &control.Request{Member: s.cfg.Folder.Identity().Token})
	return base.CodeOf(err) == base.NotFound
}

// ServeGuest answers [Service.AskVia].
func (s *Service) ServeGuest(body []byte, reply func([]byte, error)) {
	var guest guestRequest
	var req control.Request
	_, err := guest.UnmarshalMsg(body)
	if err == nil {
		_, err = req.UnmarshalMsg(guest.Request)
	}
	go func() {
		switch refusal := s.cfg.Directory.Refusal(); {
		case err != nil:
			reply(nil, err)
		case s.cfg.Host() == nil:
			reply(nil, directory.ErrStarting)
		case guest.Cluster != s.cfg.Folder.Identity().Cluster || guest.Lineage != s.cfg.Folder.Identity().LineageName:
			reply(nil, errors.New("the node belongs to another cluster"))
		case refusal != nil:
			reply(nil, refusal)
		case !guestMay(&req):
			reply(nil, errors.New("only a member may ask that"))
		default:
			resp, err := s.cfg.Catalog.Ask(s.life, &req)
			if resp.Result.Err != nil {
				err = nil // the guest finds the refusal in the response
			}
			reply(statemachine.Encode(nil, &resp), err)
		}
	}()
}
