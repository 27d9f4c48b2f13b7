package meta

import (
	"reflect"
	"slices"
	"strings"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/format/schema"
)

// LoadID names a load, and its hidden table. It is never used again, and no table can have it for a name.
type LoadID string

// NewLoadID returns an id for a load into a table.
func NewLoadID(table, random string) LoadID { return LoadID(table + "~" + random) }

// Table returns the name that the load's table is to take.
func (id LoadID) Table() string {
	name, _, _ := strings.Cut(string(id), "~")
	return name
}

// HiddenTable is a table that a load is filling. Nothing can read, write or pin it. It either takes its definition's name in one command, or is deleted.
type HiddenTable struct {
	ID      LoadID
	Table   Table
	Replace bool // it may take the name from a table that has the same definition
	Lease   time.Duration
	// Deadline is current only in the meta group, since no node is told of a renewal.
	Deadline base.Time
	// Missed has the changes made since it began to the columns of the table that it is to replace. It takes them with the name.
	Missed []schema.Change `msg:",omitempty"`
	// Restore is set if the load is part of one, and NewCluster if no table had ever had a name when that began.
	Restore    RestoreID `msg:",omitempty"`
	NewCluster bool      `msg:",omitempty"`
	// Revived are the columns that its restore was asked to fill from others of their names.
	Revived []string `msg:",omitempty" since:"5"`
	// Unlisted is what its backup gives for [unlisted].
	Unlisted DropID `msg:",omitempty" since:"5"`
	// Watched is the table that it is to replace, for as long as that is known to have had no write since the load began.
	Watched base.TableID `msg:",omitempty" since:"6"`
	// DiscardWrites lets it take the name whatever the table has had.
	DiscardWrites bool `msg:",omitempty" since:"6"`
}

// BeginLoad adds a hidden table. At least one of Create and Replace is set.
type BeginLoad struct {
	ID         LoadID
	Definition schema.Definition
	TS         base.Timestamp // for all of its rows; the meta leader issues it
	Create     bool           // the table need not exist
	Replace    bool           // the table may exist
	Lease      time.Duration
	InsteadOf  LoadID `msg:",omitempty"` // ends, and passes on its definition, its watch and the changes that it has missed
	// DiscardWrites is as in [HiddenTable].
	DiscardWrites bool `msg:",omitempty" since:"6"`
}

// hasFinished reports whether a load has ever been swapped in, which makes the commands on loads safe to repeat.
func (m *Machine) hasFinished(id LoadID) bool {
	return m.store.Get(finishedLoadSpace+string(id)) != nil
}

func noLoad(id LoadID) Result { return Result{Err: ErrNoLoad(id)} }

// ErrNoLoad is the answer to a call for a load that is not under way.
func ErrNoLoad(id LoadID) *base.Error {
	return base.Errorf(base.NotFound, "there is no load %.200q: it was abandoned, its lease ran out, or its table was deleted", id)
}

func alreadyFinished(id LoadID) Result {
	return failure(base.AlreadyExists, "load %q has finished, and its rows are in the table", id)
}

// obstacleTo returns why a load could not take its name now, or nil.
func (m *Machine) obstacleTo(l *HiddenTable) *Result {
	name := l.Table.Definition.Name
	switch t := m.table(name); {
	case t == nil:
	case !l.Replace:
		return new(failure(base.AlreadyExists, "table %q exists, and the load was not asked to replace it", name))
	case !reflect.DeepEqual(t.Definition, m.published(l).Definition):
		return new(failure(base.AlreadyExists, "table %q exists with another definition", name))
	}
	return nil
}

func (m *Machine) beginLoad(c *BeginLoad) Result {
	if _, refusal := m.tableIDs(c.Definition.Name); refusal != nil && !c.Create {
		return *refusal
	}
	l := HiddenTable{ID: c.ID, Table: Table{Definition: c.Definition}, Replace: c.Replace, Lease: c.Lease, Deadline: m.Now.Add(c.Lease)}
	if !c.Create { // the columns may have changed since the node saw them
		l.Table.Definition = m.table(c.Definition.Name).Definition
	}
	earlier := m.Catalog.Load(c.InsteadOf)
	if c.InsteadOf != "" {
		if earlier == nil || earlier.Restore != "" || c.InsteadOf.Table() != c.Definition.Name {
			return noLoad(c.InsteadOf)
		}
		l.Table.Definition, l.Missed = earlier.Table.Definition, slices.Clone(earlier.Missed)
	}
	if refusal := m.obstacleTo(&l); refusal != nil {
		return *refusal
	}
	watches := m.watch(&l, earlier, c.DiscardWrites)
	m.endLoads(func(l HiddenTable) bool { return l.ID == c.InsteadOf })
	m.addLoad(l, c.TS)
	if watches {
		m.announceWatch()
	}
	return Result{Created: true, Load: l.ID}
}

// addLoad takes a load whose table has only its definition so far, and its [Restorer].
func (m *Machine) addLoad(l HiddenTable, ts base.Timestamp) {
	table := m.newTable(l.Table.Definition)
	table.Loaded, table.Restorer = ts, l.Table.Restorer
	l.Table = table
	m.Catalog.Loads = append(m.Catalog.Loads, l)
	m.changed()
}

func (m *Machine) renewLoad(id LoadID) Result {
	switch renewed := m.goesWith(id); {
	case m.Catalog.Load(id) != nil:
		for i, l := range m.Catalog.Loads {
			if renewed(l) {
				m.Catalog.Loads[i].Deadline = m.Now.Add(l.Lease)
			}
		}
		return Result{}
	case m.hasFinished(id):
		return alreadyFinished(id)
	}
	return noLoad(id)
}

func (m *Machine) obstacleToFinish(id LoadID) *Result {
	l := m.Catalog.Load(id)
	if l == nil {
		return new(noLoad(id))
	}
	if refusal := m.obstacleTo(l); refusal != nil {
		return refusal
	}
	return m.gapIn(l)
}

// finishLoad gives a hidden table its name. Grants and schedules go by the name, so they pass to it.
func (m *Machine) finishLoad(id LoadID) Result {
	if m.hasFinished(id) {
		return Result{}
	}
	if refusal := m.obstacleToFinish(id); refusal != nil {
		return *refusal
	}
	l := m.Catalog.Load(id)
	name := l.Table.Definition.Name
	if old := m.table(name); old != nil {
		defer m.revokeIn(old.ID, subject("table", name))
		m.replaceTable(old, m.published(l))
	} else {
		m.nameTable(l.Table)
	}
	m.Catalog.Loads = slices.DeleteFunc(m.Catalog.Loads, func(l HiddenTable) bool { return l.ID == id })
	m.store.Set(finishedLoadSpace+string(id), []byte{1})
	m.changed()
	m.noteChange(&Origin{}, subject("table", name), false) // so a deletion that was sent before now spares the new rows
	m.noteRevocation()
	return Result{Created: true}
}

func (m *Machine) abandonLoad(id LoadID) Result {
	if m.hasFinished(id) {
		return alreadyFinished(id)
	}
	m.forgetReplacer(id)
	m.endLoads(m.goesWith(id))
	return Result{}
}

// endLoads deletes the hidden tables of the loads that match. They have had no transactions, so their ranges need not be closed.
func (m *Machine) endLoads(match func(HiddenTable) bool) {
	if !slices.ContainsFunc(m.Catalog.Loads, match) {
		return
	}
	before := len(m.Catalog.Loads)
	m.Catalog.Loads = slices.DeleteFunc(m.Catalog.Loads, match)
	m.FailedLoads += before - len(m.Catalog.Loads)
	m.Ranges.Prune(&m.Catalog)
	m.changed()
}

// Stored returns the tables that have names, and those that are closing.
func (c *Catalog) Stored() []Table { return slices.Concat(c.Tables, c.Closing) }
