package export

import (
	"testing"

	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/export/piece"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

func TestAChangedKeyIsShownNoInstantFromBeforeTheChange(t *testing.T) {
	var e entitlements
	e.learn(meta.NewView(meta.Catalog{Version: 1, Ceiling: 100, Keys: []meta.Key{{ID: 1}, {ID: 2}}}))
	e.learn(meta.NewView(meta.Catalog{Version: 2, Ceiling: 200, Keys: []meta.Key{{ID: 1}, {ID: 2, Revision: 1}}}))
	must.Equal(t, "the earliest instants", []piece.Entitlement{e.of(1), e.of(2)}, []piece.Entitlement{100, 200})
}
