package api

import (
	"slices"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/server/input"
)

func (s *server) createExports(c *call) error {
	var req client.ExportBatch[client.ExportRequest]
	if err := s.decode(c, &req); err != nil {
		return err
	}
	if len(req.Exports) == 0 {
		return base.Errorf(base.BadRequest, `a batch needs at least one request in "exports"`)
	}
	var specs []meta.ExportSpec
	for i, one := range req.Exports {
		spec, err := s.vetExport(c, one)
		switch {
		case err != nil:
		case spec.Snapshot != req.Exports[0].Snapshot:
			err = base.Errorf(base.BadRequest, `the exports of a batch share an instant, so all must have the same "snapshot", or none`)
		case slices.ContainsFunc(specs, func(other meta.ExportSpec) bool { return other.Table == spec.Table }):
			err = base.Errorf(base.BadRequest, "a batch may name the table %q only once", spec.Table)
		}
		if err != nil {
			return input.At("exports", i, err)
		}
		specs = append(specs, spec)
	}
	exports, err := s.startExports(c, specs...)
	if err != nil {
		return err
	}
	usage := s.usageIfAny(c, exports...)
	var answer client.ExportBatch[client.Export]
	for i := range exports {
		answer.Exports = append(answer.Exports, s.describeInFull(c, &exports[i], usage))
	}
	return c.reply(c.statusOfNew(exports), answer)
}
