package node

import (
	"context"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/control"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/storage/ranges"
	"github.com/quarrytide/tidemark/internal/storage/txn"
)

// Arbitrate implements [txn.Cluster].
func (m *member) Arbitrate(ctx context.Context, id ranges.TxnID, ts base.Timestamp) (base.Timestamp, error) {
	verdict := &meta.Verdict{Coordinator: id.Coordinator, Serial: id.Serial, TS: ts, Began: id.Began}
	resp, err := m.node.askMeta(ctx, &control.Request{Command: &meta.Command{Verdict: verdict}})
	if base.CodeOf(err) == base.NotFound {
		return 0, txn.ErrForgotten
	}
	return resp.Result.TS, err
}
