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
}
