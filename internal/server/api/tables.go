package api

import (
	"encoding/json"
	"net/http"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/format/schema"
	"github.com/quarrytide/tidemark/internal/server/input"
)

const maxSplitKeys = 10_000

func (s *server) createTable(c *call) error {
	var def client.TaggedTable // so that a table can be created from the description of another
	if err := s.decode(c, &def); err != nil {
		return err
	}
	table, err := schema.Compile(def.Table)
	if err != nil {
		return err
	}
	end := s.beginChange(c, "table created", "table", def.Name)
	created, err := s.Cluster.CreateTable(c.ctx(), c.origin(table.Definition()), table.Definition())
	if end(created, err) != nil {
		return err
	}
	return c.reply(createdOrOK(created), table.Definition())
}

func (s *server) listTables(c *call) error {
	if err := s.refresh(c); err != nil {
		return err
	}
	var tables []client.TaggedTable
	columns := 0
	for _, t := range c.view.Tables {
		if c.key.MayUse(t.Definition.Name) {
			tables, columns = append(tables, c.describe(t.ID, t.Definition, t.ETag())), columns+len(t.Definition.Columns)
		}
	}
	return s.replyLong(c, columns, func() any { return listOf("tables", tables) })
}

func (s *server) getTable(c *call) error {
	if err := s.refresh(c); err != nil {
		return err
	}
	if then, ok := c.view.SeenInSnapshot(c.key, c.r.PathValue("table"), c.r.URL.Query().Get("snapshot")); ok {
		return s.replyTagged(c, client.TaggedTable{Table: then.Definition, ETag: string(meta.SeenETag(then.ID, then.Definition))})
	}
	return s.replyTable(c)
}

func (s *server) replyTable(c *call) error {
	t, err := s.table(c, c.r.PathValue("table"))
	if err != nil {
		return err
	}
	return s.replyTagged(c, c.describe(t.ID, t.Schema.Definition(), t.ETag))
}

func (s *server) replyTagged(c *call, table client.TaggedTable) error {
	c.w.Header().Set("ETag", `"`+table.ETag+`"`)
	return s.replyLong(c, len(table.Columns), func() any { return table })
}

// describe returns a table as the caller sees it. The table's own tag would tell a partner when hidden columns change.
func (c *call) describe(id base.TableID, d schema.Definition, tag meta.ETag) client.TaggedTable {
	d = c.key.Sees(d)
	if c.byPartner() {
		tag = meta.SeenETag(id, d)
	}
	return client.TaggedTable{Table: d, ETag: string(tag)}
}

func (s *server) deleteTable(c *call) error {
	return s.deleteNamed(c, "table deleted", "table", c.r.PathValue("table"), s.Cluster.DeleteTable)
}

func (s *server) listRanges(c *call) error {
	t, err := s.table(c, c.r.PathValue("table"))
	if err != nil {
		return err
	}
	return s.replyLong(c, s.Cluster.RangeCount(t.ID), func() any { return listOf("ranges", s.describeRanges(c, t.ID)) })
}

func (s *server) describeRanges(c *call, table base.TableID) (ranges []client.Range) {
	for _, r := range s.Cluster.Ranges(table) {
		described := client.Range{Start: r.Descriptor.Span.Start.PrimaryKey(), Leader: nodeURL(c.view, r.Leader), Replicas: []string{}}
		for _, replica := range r.Descriptor.Replicas {
			if url := nodeURL(c.view, replica.ID.Node()); url != "" && !replica.Learner {
				described.Replicas = append(described.Replicas, url)
			}
		}
		ranges = append(ranges, described)
	}
	return ranges
}

// countRows asks as for an export, since only a pinned instant has an exact count.
func (s *server) countRows(c *call) error {
	name := c.r.PathValue("table")
	if _, err := s.table(c, name); err != nil {
		return err
	}
	counts, err := s.Cluster.CreateExports(c.ctx(), []meta.ExportSpec{{Table: name, Owner: c.key.ID, CountOnly: true}})
	if err != nil {
		return err
	}
	s.audit(c, "rows counted", "table", name, "rows", counts[0].Rows)
	return c.reply(http.StatusOK, map[string]int64{"rows": counts[0].Rows})
}

func (s *server) splitTable(c *call) error {
	var req struct {
		Keys []json.RawMessage `json:"keys"`
	}
	if err := s.decode(c, &req); err != nil {
		return err
	}
	if len(req.Keys) > maxSplitKeys {
		return base.Errorf(base.TooLarge, "a split takes at most %d keys, not %d", maxSplitKeys, len(req.Keys))
	}
	name := c.r.PathValue("table")
	return c.replyDone(s.once(c, func() error { return s.split(c, name, req.Keys) }, name, req.Keys))
}

func (s *server) split(c *call, table string, at []json.RawMessage) error {
	t, err := s.tableInTime(c, table)
	if err != nil {
		return err
	}
	keys := make([]base.Key, len(at))
	for i, object := range at {
		primaryKey, err := t.Schema.ParseKey(object)
		if err != nil {
			return input.At("keys", i, err)
		}
		keys[i] = base.RowKey(t.ID, primaryKey)
	}
	if len(keys) == 0 {
		return nil
	}
	return s.Cluster.SplitTable(s.untilRevoked(c.ctx(), c.key), keys)
}

// nodeURL returns a node's own URL, or "" if the view does not have that node.
func nodeURL(v *meta.View, id base.NodeID) string {
	if n := v.Node(id); n != nil {
		return n.URL
	}
	return ""
}
