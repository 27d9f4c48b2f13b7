package api

import (
	"slices"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/cluster/txn"
)

// readTurn reads the headers by which a follower makes a change. Both results are nil for anyone else's.
func (c *call) readTurn() (turn *base.Turn, whole *base.Position, _ error) {
	follower, position := c.r.Header[base.FollowerHeader], c.r.Header[base.PositionHeader]
	switch {
	case follower == nil && position == nil:
		return nil, nil, nil
	case len(follower) != 1 || len(position) > 1:
		return nil, nil, base.Errorf(base.BadRequest, "a follower's request has one %s header, and at most one %s", base.FollowerHeader, base.PositionHeader)
	case c.key == nil || c.key.Role != meta.Admin:
		return nil, nil, base.Errorf(base.Forbidden, "a follower needs an admin's key")
	}
	if c.view.ClusterVersion < meta.SourcesSince {
		return nil, nil, base.Errorf(base.Unavailable, "this node does not run at a cluster version that has sources")
	}
	t, err := base.ParseTurn(follower[0])
	if err != nil || position == nil {
		return &t, nil, err
	}
	p, err := base.ParsePosition(position[0])
	return &t, &p, err
}

// sourceWrite returns what a follower's transaction tells the meta group, or nil for an ordinary one.
// It refuses one that does not keep to its own kind of tables, by the call's view.
func (c *call) sourceWrite(ops []txn.Op) (*meta.SourceWrite, *base.Error) {
	turn := c.change.turn
	if turn == nil && len(c.view.Sources) == 0 {
		return nil, nil
	}
	source := c.view.TableByID(ops[0].Key.Table()).Source
	for i, op := range ops {
		if i > 0 && op.Table == ops[i-1].Table {
			continue
		}
		switch t := c.view.TableByID(op.Key.Table()); {
		case turn == nil && t.Source != "":
			return nil, meta.ErrOwned(t.Schema.Definition().Name, t.Source)
		case turn != nil && (t.Source == "" || t.Source != source):
			return nil, meta.ErrNotOwned(t.Schema.Definition().Name)
		}
	}
	if turn == nil {
		return nil, nil
	}
	return &meta.SourceWrite{Source: source, Turn: *turn, Whole: c.change.whole}, nil
}

// wereWhole refuses rows that have been read at a timestamp, unless the sources of their tables were whole then.
func (s *server) wereWhole(c *call, ts base.Timestamp, tables ...*meta.OpenTable) error {
	var asked []string
	for _, t := range tables {
		if t.Source == "" || slices.Contains(asked, t.Source) {
			continue
		}
		asked = append(asked, t.Source)
		reports, err := s.Cluster.DescribeSources(c.ctx(), meta.SourceQuery{Name: t.Source})
		if err != nil {
			return err
		}
		if len(reports) == 0 || !reports[0].WasWholeAt(ts) {
			return base.Errorf(base.Unavailable, "source %q is being copied, or is within a transaction, so several of its rows cannot be read at one instant: ask again", t.Source)
		}
	}
	return nil
}
