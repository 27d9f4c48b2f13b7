package peers

import (
	"context"
	"errors"
	"slices"
	"sync"
	"syscall"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/cluster/route"
)

// farewellsSince is the first version in which a node can tell a peer's crash from its stop.
const farewellsSince base.Version = 5

// SayFarewell tells the storage nodes that this process is stopping in order.
func (s *Service) SayFarewell(ctx context.Context) {
	if s.cfg.Folder.Version() < farewellsSince || s.cfg.Folder.Role() != meta.StorageNode {
		return
	}
	var addrs []string
	for _, m := range meta.StorageNode.Among(s.Roster().Members) {
		if s.cfg.Book.Alive(m.ID) {
			addrs = append(addrs, s.cfg.Book.Addr(m.ID))
		}
	}
	q := s.question()
	q.Farewell = true
	s.ask(ctx, q, addrs, route.MethodWitness)
}

// Crashed returns those of some members whose machines refuse connections, and that have not said farewell.
func (s *Service) Crashed(ctx context.Context, members []meta.Node) []base.NodeID {
	if s.cfg.Folder.Version() < farewellsSince {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, RetryPause)
	defer cancel()
	crashed := make([]base.NodeID, len(members))
	var knocking sync.WaitGroup
	for i, m := range members {
		if last, _ := s.farewells.Load(m.ID); s.cfg.Book.Alive(m.ID) || last == s.cfg.Transport.Run(m.ID).Process {
			continue
		}
		knocking.Go(func() {
			if _, _, err := s.cfg.Transport.Knock(ctx, m.Addr); errors.Is(err, syscall.ECONNREFUSED) {
				crashed[i] = m.ID
			}
		})
	}
	knocking.Wait()
	return slices.DeleteFunc(crashed, func(node base.NodeID) bool { return node == 0 })
}

// Claim has the questions from now on ask for the number of a successor's run, unless that is zero.
func (s *Service) Claim(run uint64) { s.claim.Store(run) }

func (s *Service) grant(q question) bool {
	s.granting.Lock()
	defer s.granting.Unlock()
	return s.grants.Grant(q.Node, q.Claim, q.Process)
}
