package rows

import (
	"slices"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/txn"
)

// Stranded implements [api.Cluster].
func (s *Service) Stranded(key base.Key) bool {
	r, _ := s.cfg.Ranges.Find(key)
	return s.lacksMajority(r.Descriptor) || s.cfg.Router.Stuck(r.Descriptor.ID)
}

// ReachesMetaGroup implements [api.Cluster].
func (s *Service) ReachesMetaGroup() bool {
	r, known := s.cfg.Router.Map.Find("")
	return !known || r.Descriptor.HasQuorum(s.cfg.Book.Alive)
}

func (s *Service) lacksMajority(d base.Descriptor) bool {
	down := s.cfg.Book.Down()
	return len(d.Replicas) > 0 && !d.HasQuorum(func(id base.NodeID) bool { return !slices.Contains(down, id) && s.cfg.Book.Addr(id) != "" })
}

func (s *Service) outageIn(ops []txn.Op) (err error) {
	for i := 0; err == nil && i < len(ops); i++ {
		err = s.cfg.Link.OutageAt(ops[i].Key)
	}
	return err
}
