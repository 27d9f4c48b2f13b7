package meta

import "github.com/quarrytide/tidemark/internal/base"

// LabelsSince is the version from which tables have labels.
const LabelsSince base.Version = 7

// SetLabel changes a text that means nothing to the cluster. A table that replaces another has none.
type SetLabel struct {
	Table      base.TableID
	Was, Label string
}

func (m *Machine) setLabel(c *SetLabel) Result {
	switch t := find(m.Catalog.Tables, hasID(c.Table)); {
	case t == nil:
		return failure(base.ConditionFailed, "the table has been replaced or deleted")
	case t.Label == c.Label:
	case t.Label != c.Was:
		return failure(base.ConditionFailed, "the label of table %q has become %q", t.Definition.Name, t.Label)
	default:
		t.Label = c.Label
		m.changed()
	}
	return Result{}
}
