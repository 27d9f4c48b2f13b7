package forward

import (
	"testing"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/server/api"
)

func TestATransactionGoesFirstToAStorageNodeThatMayLead(t *testing.T) {
	live := []meta.Node{{ID: 1, Role: meta.ExportNode}, {ID: 2, Slow: true}, {ID: 3}, {ID: 4}}
	for range 20 {
		must.Equal(t, "the candidates", candidates(live, func(id base.NodeID) bool { return id != 4 }), []meta.Node{live[2], live[1]})
	}
}

func TestWithoutAStorageNodeNothingIsSent(t *testing.T) {
	_, err := New(nil, func() []meta.Node { return nil }).Send(t.Context(), nil) //nolint:bodyclose // there is no answer
	must.Equal(t, "the error", err, error(api.ErrNotForwarded))
}
