package api

import (
	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/format/schema"
)

// shown returns a stored row with a table's columns. If the row is newer than those, [server.onCurrentTables] tries again.
func shown(t *meta.OpenTable, stored schema.Row) (schema.Row, error) {
	row, ok := t.Schema.FromStored(new([]byte), stored)
	if !ok {
		return nil, base.ErrColumnsChanged
	}
	return row, nil
}

func (s *server) decodeChange(c *call) (change schema.Change, _ error) {
	var req struct {
		Add []struct {
			Name     string      `json:"name"`
			Type     schema.Type `json:"type"`
			Scale    *int        `json:"scale"`
			Nullable *bool       `json:"nullable"`
		} `json:"add_columns"`
		Drop []string `json:"drop_columns"`
	}
	if err := s.decode(c, &req); err != nil {
		return change, err
	}
	for _, column := range req.Add {
		if column.Nullable != nil && !*column.Nullable {
			return change, base.Errorf(base.BadRequest, "added column %s must be nullable, since the rows that exist have no value for it", schema.Excerpt(column.Name))
		}
		change.Add = append(change.Add, schema.Column{Name: column.Name, Type: column.Type, Scale: column.Scale})
	}
	change.Drop = req.Drop
	return change.Check()
}

func (s *server) alterTable(c *call) error {
	change, err := s.decodeChange(c)
	if err != nil {
		return err
	}
	name := c.r.PathValue("table")
	end := s.beginChange(c, "table altered", "table", name, "columns", jsonText(change))
	altered, err := s.Cluster.AlterTable(c.ctx(), c.alteration(name, change), meta.AlterTable{Name: name, Change: change})
	if err = end(true, err); err != nil {
		return c.replyDone(err)
	}
	if altered != nil {
		return s.replyTagged(c, client.TaggedTable{Table: altered.Definition, ETag: string(altered.ETag)})
	}
	if err := s.refresh(c); err != nil {
		return base.Errorf(base.OutcomeUnknown, "the table was altered, but cannot be described: %v", err)
	}
	return s.replyTable(c)
}
