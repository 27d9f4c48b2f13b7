package export

import (
	"context"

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
	return pace.WithConsumer(f.withRank(ctx), consumer)
}

// withRank lets the work under ctx go ahead of that for longer files. Slices are mostly shorter than a whole copy, so that is assured of its part.
func (f *File) withRank(ctx context.Context) context.Context {
	return wait.WithRank(wait.WithAssurance(ctx, f.id.Recipe == ""), wait.RankOf(f.rows.Totals.In[base.NDJSON].Bytes))
}
