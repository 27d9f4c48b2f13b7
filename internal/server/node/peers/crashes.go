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
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
)

// farewellsSince is the first version in which a node can tell a peer's crash from its stop.
const farewellsSince base.Version = 5

// SayFarewell tells some storage nodes that this process is stopping in order. It returns those that have not heard, nor said farewell themselves.
func (s *Service) SayFarewell(ctx context.Context, members []meta.Node) []meta.Node {
	if s.cfg.Folder.Version() < farewellsSince || s.cfg.Folder.Role() != meta.StorageNode {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, AskTime)
	defer cancel()
	q := s.question()
	q.Farewell = true
	body, unheard := statemachine.Encode(nil, q), slices.Clone(members)
	var telling sync.WaitGroup
	for i, m := range members {
		if s.cfg.Book.Alive(m.ID) {
			telling.Go(func() {
				if _, err := s.cfg.Transport.Call(ctx, s.cfg.Book.Addr(m.ID), route.MethodWitness, body); err == nil {
					unheard[i].ID = 0
				}
			})
		}
	}
	telling.Wait()
	return slices.DeleteFunc(unheard, func(m meta.Node) bool { return m.ID == 0 || m.ID == q.Node || s.saidFarewell(m.ID) })
}

func (s *Service) saidFarewell(node base.NodeID) bool {
	last, _ := s.farewells.Load(node)
	return last == s.cfg.Transport.Run(node).Process
}

// Crashed returns those of some members that have not said farewell, and whose machines refuse connections or are among the silent.
func (s *Service) Crashed(ctx context.Context, members []meta.Node, silent []base.NodeID) []base.NodeID {
	if s.cfg.Folder.Version() < farewellsSince {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, RetryPause)
	defer cancel()
	crashed := make([]base.NodeID, len(members))
	var knocking sync.WaitGroup
	for i, m := range members {
		if s.cfg.Book.Alive(m.ID) || s.saidFarewell(m.ID) {
			continue
		}
		if slices.Contains(silent, m.ID) {
			crashed[i] = m.ID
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
