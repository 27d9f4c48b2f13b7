package export

import (
	"context"

	"github.com/quarrytide/tidemark/internal/base"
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

// dividing is a source that lists no piece over [piece.MaxBytes].
type dividing struct {
	layout.Source
	supplier *supply.Supplier
}

func (d dividing) Pieces(ctx context.Context, ts base.Timestamp, section base.Span) (pieces []base.Extent, err error) {
	extents, err := d.Source.Pieces(ctx, ts, section)
	for i := 0; i < len(extents) && err == nil; i++ {
		var parts []base.Extent
		parts, err = d.supplier.Divide(ctx, ts, extents[i])
		pieces = append(pieces, parts...)
	}
	return pieces, err
}
