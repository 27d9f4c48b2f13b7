package api

import (
	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/base"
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
	var all []askedExport
	named := map[string]bool{}
	about := func(i int, err error) error { return input.At("exports", i, err) }
	for i, one := range req.Exports {
		asked, err := readExport(one, c.key)
		switch {
		case err != nil:
		case one.Snapshot != req.Exports[0].Snapshot:
			err = base.Errorf(base.BadRequest, `the exports of a batch share an instant, so all must have the same "snapshot", or none`)
		case named[one.Table]:
			err = base.Errorf(base.BadRequest, "a batch may name the table %q only once", one.Table)
		}
		if err != nil {
			return about(i, err)
		}
		all, named[one.Table] = append(all, asked), true
	}
	exports, err := s.startExports(c, all, about)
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
