package meta

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"maps"
	"slices"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/format/schema"
	"github.com/quarrytide/tidemark/internal/storage/ranges"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
)

// TableFate says how a table's replicas have shown the catalog to be out of date.
type TableFate struct {
	Name string
	Fate Fate
}

// Fate is what [Machine.Refound] does about that.
type Fate string

// The fates.
const (
	TableDeleted   Fate = "deleted"   // it had been deleted or replaced
	TableFound     Fate = "found"     // the operator says that it had been created or loaded
	TableAltered   Fate = "altered"   // its columns had changed
	TableUnaltered Fate = "unaltered" // a change of its columns may never have committed, so it is left out
	TableSetAside  Fate = "set_aside" // it is an unfinished load, or may have been deleted or replaced, so it is kept under a new name
)

// takeTables makes the catalog and the range map agree with the replicas. It drops no rows that are not known to have been deleted.
func (m *Machine) takeTables(e Evidence) (fates []TableFate, loads []OpenLoad, _ error) {
	seen, deleted := map[base.TableID]ranges.Summary{}, map[base.TableID]bool{}
	for _, s := range e.Replicas {
		id := s.Range.Descriptor.Span.Start.Table()
		seen[id] = s.With(seen[id])
	}
	for id, s := range seen { // first, since one of the catalogs may share its lists with the machine's
		deleted[id] = s.Closed || slices.ContainsFunc(e.Catalogs, func(c Catalog) bool { return c.Deleted(id) })
	}
	listed := m.Catalog.listedLoads(e.Catalogs, seen)
	for _, t := range slices.Clone(m.Catalog.Tables) {
		if s, has := seen[t.ID]; has && t.ID > e.LastSure && !sameEncoding(new(t.First()), &s.Table) { // its creation never committed, and another table got its id
			m.unname(t)
			m.Catalog.Loads = append(m.Catalog.Loads, HiddenTable{Table: t}) // so the id does not count as deleted
		} else if s.Closed {
			m.unname(t)
			m.Catalog.Closing, fates = append(m.Catalog.Closing, t), append(fates, TableFate{t.Definition.Name, TableDeleted})
		}
	}
	before := m.Catalog
	before.Tables, m.Catalog.Loads = slices.Clone(before.Tables), nil
	loads = before.openLoads(listed, seen, deleted)
	if err := takeEnds(loads, e.Ends); err != nil {
		return nil, nil, err
	}
	finished := map[base.TableID]bool{}
	for _, l := range loads {
		finished[l.table] = l.End == LoadFinished
		if finished[l.table] && listed[l.table] != nil {
			seen[l.table] = listed[l.table].asFinished(seen[l.table])
		}
	}
	for _, id := range slices.Sorted(maps.Keys(seen)) {
		m.Catalog.LastTable = max(m.Catalog.LastTable, id)
		if !deleted[id] && !slices.ContainsFunc(before.Tables, hasID(id)) {
			fates = append(fates, m.adopt(id, seen[id], finished[id])...)
		}
	}
	for i := range m.Catalog.Tables {
		if t := &m.Catalog.Tables[i]; t.undoUnconfirmed(e.Catalogs, seen[t.ID].Changes) {
			m.endSlicedGrants(t.Definition.Name)
			fates = append(fates, TableFate{t.Definition.Name, TableUnaltered})
		}
		if t := m.Catalog.Tables[i]; m.takeColumns(t, seen[t.ID]) && slices.ContainsFunc(before.Tables, hasID(t.ID)) {
			fates = append(fates, TableFate{t.Definition.Name, TableAltered})
		}
	}
	m.takeRanges(e)
	return fates, loads, nil
}

// unname frees a table's name, and ends all that went by it.
func (m *Machine) unname(t Table) {
	name := t.Definition.Name
	m.forgetPredecessors(name)
	m.endGrants(m.Format, func(_ *Key, table string) bool { return table == name })
	m.Catalog.Schedules = slices.DeleteFunc(m.Catalog.Schedules, func(s Schedule) bool { return slices.Contains(s.Tables, name) })
	m.Catalog.Tables = slices.DeleteFunc(m.Catalog.Tables, hasID(t.ID))
	m.noteChange(&Origin{}, subject("table", name), true)
}

// adopt enters a table that has no name in the catalog. It gets its own only if the operator has said so.
func (m *Machine) adopt(id base.TableID, s ranges.Summary, named bool) (fates []TableFate) {
	t := Table{ID: id, Definition: s.Table, Created: m.Now, Loaded: s.Highest}
	m.Catalog.Closing = slices.DeleteFunc(m.Catalog.Closing, hasID(id))
	if !named {
		return []TableFate{m.setAside(t)}
	}
	rival := m.table(t.Definition.Name)
	if rival != nil {
		old := *rival
		m.unname(old)
		fates = append(fates, m.setAside(old))
	}
	m.nameTable(t)
	m.noteChange(&Origin{}, subject("table", t.Definition.Name), false)
	return append(fates, TableFate{t.Definition.Name, TableFound})
}

func (m *Machine) setAside(t Table) TableFate {
	name := fmt.Sprintf("%.40s_recovered_%d", t.Definition.Name, t.ID)
	for m.table(name) != nil {
		name += "_"
	}
	t.rename(name)
	m.nameTable(t)
	m.noteChange(&Origin{}, subject("table", name), false)
	return TableFate{name, TableSetAside}
}

// undoUnconfirmed takes back the changes of columns that only the end of the group's log had. They may never have committed, and a drop would erase values.
func (t *Table) undoUnconfirmed(committed []Catalog, replicated []schema.Change) (undone bool) {
	known := &Table{Definition: t.First()}
	for _, c := range committed {
		if other := find(c.Tables, hasID(t.ID)); other != nil && other.Revision() > known.Revision() {
			known = other
		}
	}
	own := t.changes()
	confirms := func(changes []schema.Change) bool {
		return len(own) <= len(changes) && slices.EqualFunc(own, changes[:len(own)], func(a, b schema.Change) bool {
			return bytes.Equal(statemachine.Encode(nil, &a), statemachine.Encode(nil, &b))
		})
	}
	if confirms(known.changes()) || confirms(replicated) {
		return false
	}
	name := t.Definition.Name // which is new if it has been set aside
	t.Definition, t.Evolution = known.Definition, known.Evolution
	t.rename(name)
	return true
}

func (t *Table) changes() []schema.Change {
	if t.Evolution == nil {
		return nil
	}
	return t.Evolution.Changes
}

func (t *Table) rename(name string) {
	t.Definition.Name = name
	if t.Evolution != nil {
		t.Evolution = new(*t.Evolution)
		t.Evolution.First.Name = name
	}
}

// endSlicedGrants ends the grants on some of a table's columns or rows, since they may have been made for other columns.
func (m *Machine) endSlicedGrants(name string) {
	m.endGrants(m.Format, func(k *Key, table string) bool { return table == name && k.grantOn(table) != nil })
}

// takeColumns makes the changes that a table's replicas have had.
func (m *Machine) takeColumns(t Table, s ranges.Summary) (changed bool) {
	name := t.Definition.Name
	for _, change := range s.Changes[min(int(t.Revision()), len(s.Changes)):] {
		m.endSlicedGrants(name)
		m.alterTable(&AlterTable{name, change}, &Origin{IfMatch: []ETag{}})
		changed = true
	}
	return changed
}

// takeUnseenDrops records the drops of columns that the catalog shows, and that the machine's own tables did not.
func (m *Machine) takeUnseenDrops(own []Table) {
	for _, t := range slices.Concat(m.Catalog.Closing, m.Catalog.Tables) {
		var had []schema.Change
		if same := find(own, t.isSameAs); same != nil {
			had = same.changes()
		}
		for i, change := range t.changes() {
			if i < len(had) && sameEncoding(&had[i], &change) {
				continue
			}
			for _, column := range change.Drop {
				m.takeDrops([]Drop{{t.Definition.Name, column, DropID(t.Evolution.Ceilings[i])}})
			}
		}
	}
}

// doubtUnseenTables has every earlier backup ask before it revives a column, wherever a table has come or gone unseen. Nothing lists what that name's tables dropped meanwhile.
func (m *Machine) doubtUnseenTables(own []Table) {
	now := m.Catalog.Stored()
	for _, t := range slices.Concat(own, now) {
		if !slices.ContainsFunc(own, t.isSameAs) || !slices.ContainsFunc(now, t.isSameAs) {
			m.takeDrops([]Drop{{t.Definition.Name, unlisted, DropID(m.Catalog.Ceiling)}})
		}
	}
}

func (t *Table) isSameAs(other Table) bool { return t.ID == other.ID && t.Created == other.Created }

// takeRanges enters the replicas in the map. Keys that have none are put on a node that never comes, so their range is lost like any other.
func (m *Machine) takeRanges(e Evidence) {
	m.Ranges = slices.DeleteFunc(m.Ranges, func(r Range) bool { return r.Descriptor.Span.Start.Table() > e.LastSure })
	var seen RangeMap
	for _, s := range slices.SortedFunc(slices.Values(e.Replicas), func(a, b Sighting) int {
		return cmp.Compare(a.Range.Descriptor.Generation, b.Range.Descriptor.Generation)
	}) {
		seen.Update(s.Range)
		m.updateRanges(s.Range)
	}
	for _, r := range m.takeSuccessors(e) {
		seen.Update(r)
	}
	m.Ranges.Prune(&m.Catalog)
	nobody := FirstReplicas([]base.NodeID{m.LastNode + 1}, nil)
	for i := range m.Ranges {
		if r := &m.Ranges[i]; len(seen.Overlapping(r.Descriptor.Span)) == 0 {
			r.Descriptor.Replicas, r.Descriptor.Generation, r.Leader = nobody, r.Descriptor.Generation+1, 0
		}
	}
	for _, t := range m.Catalog.Tables {
		rest := base.TableSpan(t.ID)
		for _, next := range append(slices.Clone(m.Ranges.Overlapping(rest)), Range{Descriptor: base.Descriptor{Span: base.Span{Start: rest.End}}}) {
			if gap := (base.Span{Start: rest.Start, End: next.Descriptor.Span.Start}); gap.Start < gap.End {
				id := base.RangeID(binary.BigEndian.Uint64(AppendMark(nil, gap)) >> 1)
				m.updateRanges(Range{Descriptor: base.Descriptor{ID: id, Span: gap, Generation: base.FirstGeneration, Replicas: nobody}})
			}
			rest.Start = next.Descriptor.Span.End
		}
	}
}
