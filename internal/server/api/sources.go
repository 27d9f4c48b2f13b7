package api

import (
	"context"
	"time"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
)

// Sources manages the databases that are followed. The meta group judges every step of a follower.
type Sources interface {
	// OpenSource returns once no write of an earlier follower can commit, and those that did can be read.
	OpenSource(ctx context.Context, o *meta.Origin, open meta.OpenSource) (created bool, err error)
	Step(ctx context.Context, step meta.Step) (meta.SourceReport, error)
	// DescribeSources has the meta leader's word from after the call.
	DescribeSources(ctx context.Context, q meta.SourceQuery) ([]meta.SourceReport, error)
	ReleaseSource(ctx context.Context, o *meta.Origin, release meta.ReleaseSource) error
	DeleteSource(ctx context.Context, o *meta.Origin, name string) error
}

func describeSource(r meta.SourceReport) client.Source {
	f := r.Following
	d := client.Source{
		Name: f.Name, Tables: append([]string{}, r.Source.Tables...), State: r.State(), LSN: f.Position.LSN, Time: f.Position.Time.UTC(),
		LagSeconds: r.Lag().Round(time.Millisecond).Seconds(), Split: f.Split, Pinned: f.Split && r.Pinned, Reach: f.Reach.LSN, Due: r.Due.UTC(),
		Reason: f.Reason, Released: r.Source.Released, Note: r.Note, ETag: string(r.Source.ETag()),
	}
	if r.Now < f.ReleaseBy {
		d.Releasing, d.ReleaseRequest = true, f.ReleaseRequest
	}
	return d
}

// describePosition gives the same text on every node, whatever its time zone. p may be nil.
func describePosition(p *base.SourcePosition) *client.SourcePosition {
	if p == nil {
		return nil
	}
	return &client.SourcePosition{Name: p.Name, LSN: p.LSN, Time: snapshotTime(p.Time)}
}
