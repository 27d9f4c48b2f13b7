package node

import (
	"context"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/control"
	"github.com/quarrytide/tidemark/internal/cluster/recovery"
	"github.com/quarrytide/tidemark/internal/server/node/directory"
	"github.com/quarrytide/tidemark/internal/system/contain"
)

// Recover implements [api.Cluster].
func (n *Node) Recover(ctx context.Context, table base.TableID, plan string) (recovery.Report, bool, error) {
	resp, err := n.askMeta(ctx, &control.Request{Recover: &control.Recover{Table: table, Plan: plan}})
	if err != nil {
		return recovery.Report{}, false, err
	}
	_, _ = n.directory.Refresh(ctx) // so that this node routes to what it reports as done; the report stands even if this fails
	return *resp.Recovery, resp.Result.Created, nil
}

func (n *Node) serveRecovery(body []byte, reply func([]byte, error)) {
	if m := n.member.Load(); m != nil {
		go func() { reply(contain.Value(func() ([]byte, error) { return m.keeper.ServeRecovery(n.life, body) })) }()
	} else {
		reply(nil, directory.ErrStarting)
	}
}
