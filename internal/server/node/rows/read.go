package rows

import (
	"cmp"
	"context"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/route"
	"github.com/quarrytide/tidemark/internal/format/schema"
)

// Read implements [api.Cluster].
func (s *Service) Read(ctx context.Context, key base.Key) (schema.Row, base.Timestamp, base.NodeID, error) {
	if err := cmp.Or(s.awaitTable(ctx, key.Table()), s.cfg.Link.OutageAt(key)); err != nil {
		return nil, 0, 0, err
	}
	got, err := s.cfg.Router.Read(ctx, key)
	if err == nil {
		err = s.awaitRevocationsFor(ctx, key, got)
	}
	return got.Row, got.TS, got.Leader, err
}

// TryRead implements [api.Cluster].
func (s *Service) TryRead(key base.Key, done func(schema.Row, base.Timestamp, bool)) bool {
	if t := s.cfg.Directory.Last().TableByID(key.Table()); t == nil || t.Withheld || s.cfg.Link.OutageAt(key) != nil {
		return false
	}
	return s.cfg.Router.ReadHere(key, func(got route.Reading, err error) {
		done(got.Row, got.TS, err == nil && s.cfg.Directory.Last().Version >= got.Revoked && !s.isReplaced(key, got.Era))
	})
}

// awaitRevocationsFor returns once the node's view has every revocation that was complete before a read began. It fails if the row's range has been recovered.
func (s *Service) awaitRevocationsFor(ctx context.Context, key base.Key, got route.Reading) (err error) {
	if got.Revoked == route.UnknownRevoked {
		err = s.cfg.Directory.AwaitRevocations(ctx)
	} else {
		err = s.cfg.Directory.CatchUpTo(ctx, got.Revoked)
	}
	if err == nil && s.isReplaced(key, got.Era) {
		return base.Errorf(base.Unavailable, "the row's range has just been recovered")
	}
	return err
}

func (s *Service) isReplaced(key base.Key, era base.Era) bool {
	if len(s.cfg.Directory.Last().Recoveries) == 0 {
		return false
	}
	entry, _ := s.cfg.Ranges.Find(key)
	return entry.Descriptor.Era().Replaces(era)
}
