package export

import (
	"context"
	"slices"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/governor"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/export/pace"
	"github.com/quarrytide/tidemark/internal/system/wait"
)

// ConsumerOf returns the governor's consumer to which work for a key is charged.
func ConsumerOf(key *meta.Key) governor.Consumer {
	if key.Role != meta.Partner {
		return governor.Everyone
	}
	return governor.Consumer("key " + key.Name)
}

// withConsumer charges the work done under ctx to the export's partner. A key of another role
// does not stand for one partner, so each of its exports counts as a consumer of its own.
func (f *File) withConsumer(ctx context.Context) context.Context {
	consumer := governor.Consumer(f.export.ID)
	if v, err := f.service.source.View(); err == nil {
		for _, key := range v.Keys {
			if key.ID == f.export.Owner && key.Role == meta.Partner {
				consumer = ConsumerOf(&key)
			}
		}
	}
	yielding := consumer.Yielding()
	return pace.WithConsumer(f.withRank(ctx), func() governor.Consumer {
		if f.yields() {
			return yielding
		}
		return consumer
	})
}

// withRank lets the work under ctx go ahead of that for longer files, unless the export yields. Slices are mostly shorter than a whole copy, so that is assured of its part.
func (f *File) withRank(ctx context.Context) context.Context {
	rank := wait.RankOf(f.rows.Totals.In[base.NDJSON].Bytes)
	if f.yields() {
		rank = wait.LastRank
	}
	return wait.WithRank(wait.WithAssurance(ctx, f.id.Recipe == ""), rank)
}

// SetYielding says which exports give way to the others, since not all can finish within their leases.
func (s *Service) SetYielding(ids []meta.ExportID) {
	s.yielding.Store(new(slices.Sorted(slices.Values(ids))))
}

func (f *File) yields() bool {
	_, found := slices.BinarySearch(*f.service.yielding.Load(), f.export.ID)
	return found
}
