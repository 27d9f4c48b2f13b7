// Package operator carries out what an operator can do while the meta group is down, and before this node serves:
// to survey the members, to vouch for their disks, and to give a node up.
package operator

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/control"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/cluster/route"
	"github.com/quarrytide/tidemark/internal/server/folder"
	"github.com/quarrytide/tidemark/internal/server/node/catalog"
	"github.com/quarrytide/tidemark/internal/server/node/clustertime"
	"github.com/quarrytide/tidemark/internal/server/node/directory"
	"github.com/quarrytide/tidemark/internal/server/node/peers"
	"github.com/quarrytide/tidemark/internal/server/node/witness"
	"github.com/quarrytide/tidemark/internal/storage/replica"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
	"github.com/quarrytide/tidemark/internal/system/transport"
)

const (
	// metaPatience is how long an operator's call waits for the meta group before it does without. It outlasts an election.
	metaPatience = 3 * time.Second
	// recordEvery is how often a node offers an operator's word to a meta group that is down.
	recordEvery = 500 * time.Millisecond
)

// Config is the parts of a node that a [Service] works with.
type Config struct {
	// Started names the process in an operator's orders.
	Started time.Time
	// TrustDisks stands for a vouch at every start.
	TrustDisks bool
	Folder     *folder.Folder
	Transport  *transport.Transport
	Directory  *directory.Directory
	Clock      *clustertime.Clock
	Ranges     *route.Map
	Catalog    *catalog.Client
	Peers      *peers.Service
	Inquiry    *witness.Inquiry
	Logger     *slog.Logger
	// Host returns the node's replicas, or nil until they have started.
	Host func() *replica.Host
	// Load describes the node. It is called only once there is a host.
	Load func() meta.Load
}

// Service is a node's [api.Rescue], and takes the orders that other nodes pass on.
type Service struct {
	cfg    Config
	life   context.Context
	orders orders
}

// New returns a service whose work in the background ends with ctx.
func New(ctx context.Context, cfg Config) *Service { return &Service{cfg: cfg, life: ctx} }

// Orders is [peers.Config.Orders].
func (s *Service) Orders() (vouched bool, givenUp []base.NodeID) {
	vouched, givenUp = s.orders.given()
	return vouched || s.cfg.TrustDisks, givenUp
}

// callMembers gives an order to each member that is not lost, and returns those members and the answers.
func (s *Service) callMembers(ctx context.Context, orderFor func(base.NodeID) control.Order) ([]meta.Node, map[base.NodeID]*control.Report, error) {
	members, err := s.cfg.Peers.Members()
	members = slices.DeleteFunc(members, func(m meta.Node) bool { return m.Lost })
	return members, control.CallMembers(ctx, s.cfg.Transport, members, orderFor), err
}

// askMetaBriefly is [catalog.Client.Ask] for a caller who can do without an answer.
func (s *Service) askMetaBriefly(ctx context.Context, req *control.Request) (control.Response, error) {
	if s.cfg.Host() == nil {
		return control.Response{}, directory.ErrStarting
	}
	if why := s.cfg.Directory.Refusal(); why != nil { // it may lead the meta group, and then hears no other node
		return control.Response{}, why
	}
	ctx, cancel := context.WithTimeout(ctx, metaPatience)
	defer cancel()
	return s.cfg.Catalog.Ask(ctx, req)
}

// Survey implements [api.Cluster].
func (s *Service) Survey(ctx context.Context) (meta.Usage, error) {
	if resp, err := s.askMetaBriefly(ctx, &control.Request{Usage: true}); err == nil {
		return *resp.Usage, nil
	}
	members, reports, err := s.callMembers(ctx, func(base.NodeID) control.Order { return control.Order{Describe: true} })
	if own, view := reports[s.cfg.Folder.Identity().Node], s.cfg.Directory.Last(); own != nil && view != nil {
		own.Recall(&view.Catalog, s.cfg.Ranges.All(), func(base.NodeID) bool { return false }) // a node that is up may have yet to open its replicas
	}
	return control.UsageWithoutMeta(members, reports), err
}

// ServeOrder answers a node at which an operator has called.
func (s *Service) ServeOrder(body []byte, reply func([]byte, error)) {
	var order control.Order
	if _, err := order.UnmarshalMsg(body); err != nil {
		reply(nil, err)
		return
	}
	if order.Token != s.cfg.Folder.Identity().Token {
		reply(nil, errors.New("another store answers at that address"))
		return
	}
	go func() {
		report := control.Report{Load: meta.Load{Started: s.cfg.Started.UnixMicro()}}
		if order.Vouch == report.Load.Started {
			s.takeVouch()
		}
		if order.GiveUp != 0 {
			s.takeGiveUp(order.GiveUp)
		}
		if host := s.cfg.Host(); host != nil && order.Describe {
			report.Load = s.cfg.Load()
			report.Describe(host)
		}
		if why := s.cfg.Directory.Refusal(); why != nil {
			report.Load.Waiting = why.Message
		}
		reply(statemachine.Encode(nil, &report), nil)
	}()
}

// TellReplicas tells the replicas whom an operator has given up, which may have been before they started.
func (s *Service) TellReplicas() {
	host := s.cfg.Host()
	if host == nil {
		return
	}
	_, givenUp := s.orders.given()
	for _, id := range givenUp {
		host.GiveUp(id)
	}
}
