package txnlink

import (
	"context"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/control"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/cluster/txn"
	"github.com/quarrytide/tidemark/internal/storage/ranges"
	"github.com/quarrytide/tidemark/internal/system/delays"
)

// Catalog implements [txn.Cluster].
func (l *Link) Catalog() meta.CatalogVersion { return l.cfg.Directory.Last().Version }

// AskVerdict implements [txn.Cluster].
func (l *Link) AskVerdict(ctx context.Context, request meta.VerdictRequest) (meta.VerdictReply, bool, error) {
	if l.cfg.Directory.Last().ClusterVersion < meta.TrailSince {
		request.Ranges = nil
	}
	began := time.Now()
	verdict, repeated, err := l.cfg.Meta.AskVerdict(ctx, request)
	if request.Commit {
		if err == nil && verdict.TS == 0 {
			_ = l.cfg.Directory.CatchUpTo(ctx, l.cfg.Meta.Revoked()) // without that, the next attempt is aborted too
		}
		took := time.Since(began)
		l.steps.decide.Observe(took.Seconds())
		l.cfg.Delays.Note(delays.Decide, took, 0, 0)
	}
	return verdict, repeated, err
}

// Finish implements [txn.Cluster].
func (l *Link) Finish(commits []ranges.TxnID) { go l.cfg.Meta.Finish(l.life, commits) }

// Arbitrate implements [txn.Cluster].
func (l *Link) Arbitrate(ctx context.Context, id ranges.TxnID, ts base.Timestamp) (base.Timestamp, error) {
	verdict := &meta.Verdict{Coordinator: id.Coordinator, Serial: id.Serial, TS: ts, Began: id.Began}
	resp, err := l.cfg.Catalog.Ask(ctx, &control.Request{Command: &meta.Command{Verdict: verdict}})
	if base.CodeOf(err) == base.NotFound {
		return 0, txn.ErrForgotten
	}
	return resp.Result.TS, err
}
