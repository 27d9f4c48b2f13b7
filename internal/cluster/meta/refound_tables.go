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
	TableFound     Fate = "found"     // it had been created or loaded
	TableAltered   Fate = "altered"   // its columns had changed
	TableUnaltered Fate = "unaltered" // a change of its columns may never have committed, so it is left out
	TableSetAside  Fate = "set_aside" // it may be an unfinished load, or have been deleted, so it is kept under a new name
)

// takeTables makes the catalog and the range map agree with the replicas. It drops no rows that are not known to have been deleted.
func (m *Machine) takeTables(e Evidence) (fates []TableFate) {
	seen, deleted := map[base.TableID]ranges.Summary{}, map[base.TableID]bool{}
	for _, s := range e.Replicas {
		id := s.Range.Descriptor.Span.Start.Table()
		seen[id] = s.With(seen[id])
	}
	for id, s := range seen { // first, since one of the catalogs may share its lists with the machine's
		listed := slices.ContainsFunc(e.Catalogs, func(c Catalog) bool { return c.Deleted(id) })
		if deleted[id] = s.Closed || listed; s.Closed && !listed && !m.Catalog.Deleted(id) {
			name := s.Table.Name
			if t := find(m.Catalog.Tables, hasID(id)); t != nil { // an earlier recovery may have renamed it
				name = t.Definition.Name
			}
			m.noteUnseenLoss(name, "")
		}
	}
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
	told := before.takeNamings(seen, e.LastSure)
	for _, id := range slices.Sorted(maps.Keys(seen)) {
		if m.Catalog.LastTable = max(m.Catalog.LastTable, id); !deleted[id] && !slices.ContainsFunc(before.Tables, hasID(id)) {
			if rival := m.table(seen[id].Table.Name); told[id] && rival != nil && slices.ContainsFunc(before.Tables, hasID(rival.ID)) { // which is earlier, whatever it was sent since
				s := seen[id]
				s.Now = max(s.Now, seen[rival.ID].Now+1)
				seen[id] = s
			}
			fates = append(fates, m.adopt(id, seen, told[id] || before.showsNamed(id, seen))...)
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
	return fates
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

// NamedBy returns the loaded tables that have the names which a command gives to loads.
// It leaves out those that have changes of columns, since they would come back without them if their replicas had not heard of those.
func (c *Catalog) NamedBy(command *Command) (tables []base.TableID) {
	if command.FinishLoad == "" && command.FinishRestore == nil {
		return nil
	}
	names := map[Subject]bool{}
	for _, s := range command.Revokes() {
		names[s] = true
	}
	for _, t := range c.Tables {
		if t.Loaded != 0 && t.Revision() == 0 && names[subject("table", t.Definition.Name)] {
			tables = append(tables, t.ID)
		}
	}
	return tables
}

// takeNamings returns the tables that have no name in the catalog, and that some replica was told have taken theirs.
// It brings their times up to then, and adds the listed loads among them that have no replica left.
func (c *Catalog) takeNamings(seen map[base.TableID]ranges.Summary, lastSure base.TableID) map[base.TableID]bool {
	namings, candidates := map[base.Time][]*ranges.Naming{}, maps.Clone(seen)
	for _, s := range seen {
		if n := s.Naming; n != nil && !slices.ContainsFunc(namings[n.At], func(o *ranges.Naming) bool { return slices.Equal(o.Runs, n.Runs) }) {
			namings[n.At] = append(namings[n.At], n)
		}
	}
	for _, l := range c.Loads {
		if s, has := seen[l.Table.ID]; !has && l.Table.ID <= lastSure {
			candidates[l.Table.ID] = ranges.Summary{Table: l.Table.First(), Highest: l.Table.Loaded}
		} else if has && l.ID != "" && !sameEncoding(new(l.Table.First()), &s.Table) {
			delete(candidates, l.Table.ID)
		}
	}
	told := map[base.TableID]bool{}
	for id, s := range candidates {
		if c.Deleted(id) || slices.ContainsFunc(c.Tables, hasID(id)) {
			continue
		}
		for at, same := range namings {
			if slices.ContainsFunc(same, func(n *ranges.Naming) bool { return n.Has(id) }) {
				s.Now = max(s.Now, at)
				seen[id], told[id] = s, true
			}
		}
	}
	return told
}

// showsNamed reports whether the replicas of a table that has no name in the catalog show that it has had one since.
// Only such a table is told the time. But release 0.4 told a load's parts too, so a load that is listed must have been written, pinned or altered.
func (c *Catalog) showsNamed(id base.TableID, seen map[base.TableID]ranges.Summary) bool {
	own := find(c.Loads, func(l HiddenTable) bool { return l.Table.ID == id })
	if own == nil || own.ID == "" { // the latter stands for a table whose creation the catalog lacks
		return !c.Deleted(id) && seen[id].Now != 0
	}
	s := seen[id]
	return sameEncoding(new(own.Table.First()), &s.Table) && (s.Highest > own.Table.Loaded || len(s.Changes) > 0)
}

// adopt enters a table that has replicas and no name. It gets its own if it has had one, unless another of that name has had a later command.
func (m *Machine) adopt(id base.TableID, seen map[base.TableID]ranges.Summary, named bool) (fates []TableFate) {
	t := Table{ID: id, Definition: seen[id].Table, Created: m.Now, Loaded: seen[id].Highest}
	m.Catalog.Closing = slices.DeleteFunc(m.Catalog.Closing, hasID(id))
	rival := m.table(t.Definition.Name)
	if !named || rival != nil && seen[id].Now != 0 && seen[rival.ID].Now >= seen[id].Now {
		return []TableFate{m.setAside(t)}
	}
	if rival != nil {
		old := *rival
		m.unname(old)
		m.noteUnseenLoss(old.Definition.Name, "")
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
	if t.Definition.Name = name; t.Evolution != nil {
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
		for _, column := range change.Drop {
			m.noteUnseenLoss(name, column)
		}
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
