package meta

import (
	"fmt"
	"reflect"
	"slices"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/format/schema"
)

func mustCompile(def schema.Definition, changes ...schema.Change) *schema.Table {
	table, err := schema.Compile(def)
	if err == nil {
		table, err = table.Alter(changes...)
	}
	if err != nil {
		panic(fmt.Sprintf("the catalog holds an invalid table: %v", err))
	}
	return table
}

func (m *Machine) table(name string) *Table {
	return find(m.Catalog.Tables, func(t Table) bool { return t.Definition.Name == name })
}

// tableIDs returns the ids of some tables, in order and without repeats.
func (m *Machine) tableIDs(names ...string) ([]base.TableID, *Result) {
	var ids []base.TableID
	for _, name := range names {
		t := m.table(name)
		if t == nil {
			return nil, new(failure(base.TableNotFound, "there is no table %q", name))
		}
		ids = append(ids, t.ID)
	}
	slices.Sort(ids)
	return slices.Compact(ids), nil
}

func (m *Machine) createTable(c *CreateTable) Result {
	if t := m.table(c.Definition.Name); t != nil {
		if !reflect.DeepEqual(t.Definition, c.Definition) {
			return failure(base.AlreadyExists, "table %q exists with another definition", c.Definition.Name)
		}
		return Result{}
	}
	t := m.newTable(c.Definition)
	m.nameTable(t)
	m.updateRanges(Range{Descriptor: base.Descriptor{ID: c.Range, Span: base.TableSpan(t.ID), Generation: base.FirstGeneration, Replicas: FirstReplicas(c.Nodes, c.Demoted)}})
	m.changed()
	return Result{Created: true}
}

// FirstReplicas returns the members of a range that splits off no other. Some of its nodes may begin without a vote.
func FirstReplicas(nodes, demoted []base.NodeID) (replicas []base.Replica) {
	for _, node := range nodes {
		silent := slices.Contains(demoted, node)
		replicas = append(replicas, base.Replica{ID: base.NewReplicaID(base.FirstGeneration, node), Learner: silent, Demoted: silent})
	}
	return replicas
}

// newTable gives a table its id.
func (m *Machine) newTable(def schema.Definition) Table {
	m.Catalog.LastTable++
	t := Table{ID: m.Catalog.LastTable, Definition: def}
	if m.Format >= tableTimesSince {
		t.Created = m.Now
	}
	return t
}

// nameTable has a table take its name, which is free.
func (m *Machine) nameTable(t Table) {
	if m.Freed(t.Definition.Name) != 0 {
		t.Succeeded = m.Now
	}
	m.Catalog.Tables = append(m.Catalog.Tables, t)
}

func (m *Machine) deleteTable(name string, closeFirst bool) Result {
	ids, refusal := m.tableIDs(name)
	if refusal != nil {
		return *refusal
	}
	if s := find(m.Catalog.Schedules, func(s Schedule) bool { return slices.Contains(s.Tables, name) }); s != nil {
		return failure(base.InUse, "table %q is in schedule %q: delete that first", name, s.Name)
	}
	refusal = m.giveUpTable(name)
	if refusal != nil {
		return *refusal
	}
	if m.Catalog.holdsName(name) {
		return failure(base.InUse, "table %q has live exports or snapshots", name)
	}
	m.endLoads(func(l HiddenTable) bool { return l.Table.Definition.Name == name })
	m.forgetPredecessors(name)
	m.Catalog.Closing = append(m.Catalog.Closing, *m.table(name))
	m.Catalog.Tables = slices.DeleteFunc(m.Catalog.Tables, hasID(ids[0]))
	if m.Format >= grantsEndSince {
		m.endGrants(m.Format, func(_ *Key, table string) bool { return table == name })
	}
	if !closeFirst {
		m.purgeTable(ids[0])
	}
	m.changed()
	m.revokeIn(ids[0], subject("table", name))
	return Result{}
}

func (m *Machine) purgeTable(id base.TableID) {
	m.Catalog.Closing = slices.DeleteFunc(m.Catalog.Closing, hasID(id))
	m.Catalog.Recoveries = slices.DeleteFunc(m.Catalog.Recoveries, func(r Recovery) bool { return r.Table() == id })
	m.Catalog.Successors = slices.DeleteFunc(m.Catalog.Successors, func(s Successor) bool { return s.Range.Span.Start.Table() == id })
	m.dropAccounts(id)
	m.Ranges.Prune(&m.Catalog)
	m.changed()
}

func hasID(id base.TableID) func(Table) bool { return func(t Table) bool { return t.ID == id } }
