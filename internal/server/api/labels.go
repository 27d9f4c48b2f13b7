package api

import (
	"net/http"
	"slices"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
)

const longestLabel = 256

// labelledTable returns the table in a call's path.
func (s *server) labelledTable(c *call) (meta.Table, error) {
	open, err := s.table(c, c.r.PathValue("table"))
	if err != nil {
		return meta.Table{}, err
	} else if c.view.ClusterVersion < meta.LabelsSince {
		return meta.Table{}, base.Errorf(base.BadRequest, "labels need cluster version %d: finish the upgrade", meta.LabelsSince)
	}
	return c.view.Tables[slices.IndexFunc(c.view.Tables, func(t meta.Table) bool { return t.ID == open.ID })], nil
}

func (s *server) getLabel(c *call) error {
	t, err := s.labelledTable(c)
	if err != nil {
		return err
	}
	return c.reply(http.StatusOK, client.TableLabel{Label: t.Label})
}

func (s *server) setLabel(c *call) error {
	var req client.TableLabel
	if err := s.decode(c, &req); err != nil {
		return err
	}
	t, err := s.labelledTable(c)
	if err != nil {
		return err
	} else if max(len(req.Label), len(req.Was)) > longestLabel {
		return base.Errorf(base.BadRequest, "a label may have %d bytes", longestLabel)
	}
	return c.replyDone(s.Cluster.SetLabel(c.ctx(), meta.SetLabel{Table: t.ID, Was: req.Was, Label: req.Label}))
}
