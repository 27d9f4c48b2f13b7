package control

import (
	"slices"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
)

// outageIn returns an error if a range of some tables is known to lack a majority.
func (l *Leader) outageIn(tables []base.TableID) *base.Error {
	return l.outageAmong("could not pin an instant", func(c *meta.Catalog) []meta.Table {
		return slices.DeleteFunc(slices.Clone(c.Tables), func(t meta.Table) bool { return !slices.Contains(tables, t.ID) })
	})
}

// outageInLoads keeps a load that would not serve from taking the place of a table that may.
func (l *Leader) outageInLoads(loads ...meta.LoadID) *base.Error {
	return l.outageAmong("the new rows cannot be served yet", func(c *meta.Catalog) (tables []meta.Table) {
		for _, load := range c.Loads {
			if slices.Contains(loads, load.ID) {
				tables = append(tables, load.Table)
			}
		}
		return tables
	})
}

func (l *Leader) outageAmong(consequence string, tables func(*meta.Catalog) []meta.Table) (outage *base.Error) {
	members := l.members()
	l.mu.Lock()
	live := l.liveness(members)
	l.mu.Unlock()
	if !slices.ContainsFunc(members, func(n meta.Node) bool { return !live.Up[n.ID] }) {
		return nil
	}
	down := func(r meta.Range) bool { return !live.Serves(r.Descriptor) }
	l.inspect(func(m *meta.Machine) {
		for _, t := range tables(&m.Catalog) {
			if slices.ContainsFunc(m.Ranges.Overlapping(base.TableSpan(t.ID)), down) {
				outage = base.Errorf(base.Unavailable, "%s: most replicas of a range of table %q are on nodes that are down", consequence, t.Definition.Name)
				return
			}
		}
	})
	return outage
}
