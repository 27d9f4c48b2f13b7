package export

import (
	"context"

	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/export/render"
	"github.com/quarrytide/tidemark/internal/export/supply"
)

// Source is what exports need from their node.
type Source interface {
	render.Source
	supply.Source
	// ReportMeasurement has the meta group make the exports active that wait for a measurement. It may be repeated.
	ReportMeasurement(ctx context.Context, m *meta.Measurement) error
	// ReportParts has the meta group list some parts. It may be repeated.
	ReportParts(ctx context.Context, r *meta.PartsReport) error
	// Parts returns those of some parts that the meta group lists.
	Parts(ctx context.Context, q meta.PartsQuery) (meta.Parts, error)
}
