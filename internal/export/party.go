package export

import (
	"context"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/governor"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/export/pace"
	"github.com/quarrytide/tidemark/internal/system/wait"
)

// PartyOf returns the governor's party to which work for a key is charged.
func PartyOf(key *meta.Key) governor.Party {
	if key.Role != meta.Partner {
		return governor.Everyone
	}
	return governor.Party("key " + key.Name)
}

// withParty charges the work done under ctx to the export's partner. A key of another role
// does not stand for one partner, so each of its exports counts as a party of its own.
func (f *File) withParty(ctx context.Context) context.Context {
	party := governor.Party(f.export.ID)
	if v, err := f.service.source.View(); err == nil {
		for _, key := range v.Keys {
			if key.ID == f.export.Owner && key.Role == meta.Partner {
				party = PartyOf(&key)
			}
		}
	}
	return pace.WithParty(f.withRank(ctx), party)
}

// withRank lets the work under ctx go ahead of that for longer files.
func (f *File) withRank(ctx context.Context) context.Context {
	return wait.WithRank(ctx, wait.RankOf(f.rows.Totals.In[base.NDJSON].Bytes))
}
