package operator

import (
	"context"
	"maps"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/control"
	"github.com/quarrytide/tidemark/internal/server/logging"
)

// Runs implements [api.Cluster].
func (s *Service) Runs(ctx context.Context) (map[base.NodeID]int64, error) {
	return s.vouchFor(ctx, nil)
}

// Vouch implements [api.Cluster].
func (s *Service) Vouch(ctx context.Context, runs map[base.NodeID]int64) (map[base.NodeID]int64, error) {
	running, err := s.vouchFor(ctx, runs)
	maps.DeleteFunc(running, func(id base.NodeID, started int64) bool { return runs[id] != started })
	if err == nil && len(running) == 0 {
		err = base.Errorf(base.PreconditionFailed, "none of those processes is running, so vouch again for those that are")
	}
	return running, err
}

// vouchFor passes the operator's vouch on to some processes, and returns all that are running.
func (s *Service) vouchFor(ctx context.Context, runs map[base.NodeID]int64) (map[base.NodeID]int64, error) {
	_, reports, err := s.callMembers(ctx, func(id base.NodeID) control.Order { return control.Order{Vouch: runs[id]} })
	running := map[base.NodeID]int64{}
	for id, report := range reports {
		running[id] = report.Load.Started
	}
	return running, err
}

// takeVouch acts on an operator's word that this node's disk has not gone back.
func (s *Service) takeVouch() {
	logging.Audit(s.cfg.Logger, "an operator has vouched for this node's disk")
	if !s.cfg.Inquiry.WentBack() {
		s.orders.vouch()
	}
	s.cfg.Inquiry.Vouch()
	s.cfg.Peers.Excuse()
}
