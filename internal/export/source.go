package export

import (
	"github.com/quarrytide/tidemark/internal/export/layout"
	"github.com/quarrytide/tidemark/internal/export/render"
	"github.com/quarrytide/tidemark/internal/export/supply"
)

// Source is what exports need from their node.
type Source interface {
	layout.Source
	render.Source
	supply.Source
}
