package operator

import (
	"context"
	"slices"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/control"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/server/logging"
	"github.com/quarrytide/tidemark/internal/system/wait"
)

// GiveUpNode implements [api.Cluster]. The meta group does what follows from the order if it can, since it finds each survivor a partner first.
func (s *Service) GiveUpNode(ctx context.Context, id base.NodeID) (recorded bool, _ error) {
	if _, err := s.askMetaBriefly(ctx, &control.Request{Command: &meta.Command{GiveUp: id}}); !isUnanswered(err) {
		return err == nil, err
	}
	members, err := s.cfg.Peers.Members()
	if err != nil {
		return false, err
	}
	target := slices.DeleteFunc(members, func(m meta.Node) bool { return m.ID != id })
	if len(target) == 0 {
		return false, base.Errorf(base.NotFound, "this node knows no node %d, and the meta group is down", id)
	}
	if s.anyRuns(ctx, target) {
		return false, control.ErrRunning(target[0])
	}
	_, _, _ = s.callMembers(s.life, func(base.NodeID) control.Order { return control.Order{GiveUp: id} }) // it has just listed the members
	s.takeGiveUp(id)                                                                                      // in case it cannot reach itself

	for range 2 {
		if err = s.recordGiveUp(ctx, id); !isUnanswered(err) {
			return err == nil, err
		}
	}
	return false, nil
}

// takeGiveUp acts on an operator's word that another node will never run again.
func (s *Service) takeGiveUp(id base.NodeID) {
	if s.orders.giveUp(id) {
		logging.Audit(s.cfg.Logger, "an operator has given up a node", "target", id)
		s.TellReplicas()
		go s.settleGiveUp(id)
	}
}

func (s *Service) anyRuns(ctx context.Context, members []meta.Node) bool {
	return len(control.CallMembers(ctx, s.cfg.Transport, members, func(base.NodeID) control.Order { return control.Order{} })) > 0
}

// repeatGiveUp passes an order on to the members that this node is connected to, or that wait at new addresses, unless the node that was given up is running.
// The meta group may be waiting for it, and may have been out of reach when it was given.
func (s *Service) repeatGiveUp(id base.NodeID) {
	members, _ := s.cfg.Peers.Members() // without any, there is nobody to tell
	if !s.anyRuns(s.life, slices.DeleteFunc(slices.Clone(members), func(m meta.Node) bool { return m.ID != id })) {
		connected := slices.DeleteFunc(members, func(m meta.Node) bool {
			return m.ID == id || s.cfg.Transport.Occupant(m.Addr) != m.ID && !s.cfg.Peers.Moving(m.ID)
		})
		control.CallMembers(s.life, s.cfg.Transport, connected, func(base.NodeID) control.Order { return control.Order{GiveUp: id} })
	}
}

// recordGiveUp offers the meta group an order that was given while it was down.
func (s *Service) recordGiveUp(ctx context.Context, id base.NodeID) error {
	_, err := s.askMetaBriefly(ctx, &control.Request{Command: &meta.Command{GiveUp: id}, Belated: true})
	return err
}

// settleGiveUp waits for the meta group to record an order that this node acts on, and takes the order back if it will not.
// So no node goes on shunning one that the others count on.
func (s *Service) settleGiveUp(id base.NodeID) {
	err := s.recordGiveUp(s.life, id)
	for isUnanswered(err) && wait.For(s.life, recordEvery) == nil {
		s.repeatGiveUp(id)
		err = s.recordGiveUp(s.life, id)
	}
	if err == nil || s.life.Err() != nil {
		return
	}
	s.cfg.Logger.Warn("a node that was given up is running again, and stays a member since the cluster needs it", "target", id, "cause", err)
	s.orders.takeBack(id)
	s.cfg.Host().TakeBack(id)
}

func isUnanswered(err error) bool {
	code := base.CodeOf(err)
	return code == base.Unavailable || code == base.OutcomeUnknown
}
