package meta

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/format/schema"
)

// A column is known by its table's name, its own, and the last drop of that name before it came. A backup lists the drops,
// and a restore hands them on. So any cluster can tell whether a backup's column is the one that has its name now.

//msgp:ignore columnName

// DropID is the oracle's ceiling at a drop, in the cluster that made it. Each cluster's timestamps begin at a random place, so ids are only compared
// for equality. Two drops can share one only if no instant lies between them. Zero stands for no drop.
type DropID uint64

// Drop is the last drop of a column's name, as of some instant.
type Drop struct {
	Table, Column string
	ID            DropID
}

// Drops is a whole list of them, which may be empty.
type Drops struct{ All []Drop }

// DropSince says which drop of a name is the last, for the instants from a ceiling on.
type DropSince struct {
	Ceiling base.Timestamp
	ID      DropID
}

type columnName struct{ table, column string }

func (d *Drops) byName() map[columnName]DropID {
	if d == nil {
		return nil
	}
	ids := make(map[columnName]DropID, len(d.All))
	for _, drop := range d.All {
		ids[columnName{drop.Table, drop.Column}] = drop.ID
	}
	return ids
}

// timeline allows for a record of format 4, which has only the last drop.
func (h *ColumnHistory) timeline() []DropSince {
	if len(h.Timeline) == 0 && h.Dropped != 0 {
		return []DropSince{{h.Dropped, DropID(h.Dropped)}}
	}
	return h.Timeline
}

func (h *ColumnHistory) dropAt(ts base.Timestamp) DropID {
	for _, d := range slices.Backward(h.timeline()) {
		if d.Ceiling <= ts {
			return d.ID
		}
	}
	return 0
}

// noteDrop makes a drop the last of its name from now on. It forgets those that no pin needs.
func (m *Machine) noteDrop(h *ColumnHistory, id DropID) {
	if m.Format >= DropsSince {
		h.Timeline = append(h.timeline(), DropSince{m.Catalog.Ceiling, id})
		for len(h.Timeline) > 1 && !slices.ContainsFunc(m.Catalog.Pins, func(p Pin) bool { return p.TS < h.Timeline[1].Ceiling }) {
			h.Timeline = h.Timeline[1:]
		}
	}
	h.Dropped = m.Catalog.Ceiling
}

// DropsAt returns the last drop of each name, at an instant that is pinned. It includes those of deleted tables.
func (m *Machine) DropsAt(ts base.Timestamp) (drops Drops) {
	var names []columnName
	m.store.Scan(columnSpace, columnSpace+"\xff", func(key, _ []byte) bool {
		var name columnName
		if _, err := fmt.Sscanf(string(key[len(columnSpace):]), "%q %q", &name.table, &name.column); err != nil {
			panic(fmt.Sprintf("undecodable key %q: %v", key, err))
		}
		names = append(names, name)
		return true
	})
	for _, name := range names {
		if h := m.columnHistory(name.table, name.column); h.dropAt(ts) != 0 {
			drops.All = append(drops.All, Drop{name.table, name.column, h.dropAt(ts)})
		}
	}
	return drops
}

func (m *Machine) lastDrop(table, column string) DropID {
	return new(m.columnHistory(table, column)).dropAt(present)
}

// revival refuses, unless the restore asks for that, to put a column's values into another of its name.
func (m *Machine) revival(c *BeginRestore, drops map[columnName]DropID, backup, table schema.Definition) *Result {
	if others := m.otherColumns(c, drops, backup, table); len(others) > 0 && !c.ReviveColumns {
		return new(failure(base.ConditionFailed, "column %q of table %q may have been dropped and added again, so the backup may have the dropped one's values", others[0], table.Name))
	}
	return nil
}

// otherColumns returns the names that may mean one column in a backup, and another in a table.
func (m *Machine) otherColumns(c *BeginRestore, drops map[columnName]DropID, backup, table schema.Definition) (names []string) {
	isOther := func(column string) bool {
		// A name that was never dropped here may be that of a table made anew for the backup. Only a grant could mean another column by it.
		own := m.lastDrop(table.Name, column)
		return own != drops[columnName{table.Name, column}] && (own != 0 || m.isGranted(table.Name, column))
	}
	if drops == nil { // the backup does not list them
		instant := m.ownInstant(c)
		isOther = func(column string) bool { return m.columnHistory(table.Name, column).Dropped > instant }
	}
	had := index(backup.Columns, func(c *schema.Column) string { return c.Name })
	own := m.lastDrop(table.Name, unlisted)
	inDoubt := own != 0 && own != m.unlistedIn(c, drops, table.Name)
	for _, now := range table.Columns {
		if had[now.Name] != nil && (isOther(now.Name) || inDoubt && now.Nullable) { // as every added column is
			names = append(names, now.Name)
		}
	}
	return names
}

// ownInstant returns a backup's instant if it is of this cluster, and else zero. Another cluster's says nothing of which came first.
func (m *Machine) ownInstant(c *BeginRestore) base.Timestamp {
	if (m.liveSnapshot(c.Snapshot) != nil || m.endOfSnapshot(c.Snapshot) != "") && c.SnapshotTS <= m.Catalog.Ceiling {
		return c.SnapshotTS
	}
	return 0
}

// unlisted is the name of no column. Its drop stands for all that a table may have had before it came from a backup without a list, and has that backup's instant for an id.
const unlisted = ""

// unlistedIn returns the id of that drop in a backup's table.
func (m *Machine) unlistedIn(c *BeginRestore, drops map[columnName]DropID, table string) DropID {
	switch {
	case drops != nil:
		return drops[columnName{table, unlisted}]
	case m.ownInstant(c) != 0:
		return m.lastDrop(table, unlisted)
	}
	return DropID(c.SnapshotTS)
}

// isGranted reports whether some grant lists or tests a column.
func (m *Machine) isGranted(table, column string) bool {
	return slices.ContainsFunc(m.Catalog.Keys, func(k Key) bool {
		s := k.Granted(table)
		return slices.Contains(s.Columns, column) || slices.ContainsFunc(s.Where, func(w schema.Condition) bool { return w.Column == column })
	})
}

// dropsToTake returns what the cluster learns from a backup's drops, as some of its loads are about to finish. Of two for one name, the later stands.
func (m *Machine) dropsToTake(backup *Drops, loads []HiddenTable) (taken []Drop) {
	if m.Format < DropsSince {
		return nil
	}
	unrelated := DropID(m.Catalog.Ceiling) // no backup has it yet, so each must ask
	ids, restored := backup.byName(), index(loads, func(l *HiddenTable) string { return l.ID.Table() })
	for _, d := range cmp.Or(backup, new(Drops)).All {
		own, t := m.lastDrop(d.Table, d.Column), m.table(d.Table)
		inUse := t != nil && slices.ContainsFunc(t.Definition.Columns, func(c schema.Column) bool { return c.Name == d.Column })
		if d.Column == unlisted || own == d.ID || own != 0 && inUse || t != nil && restored[d.Table] == nil {
			continue
		}
		if own != 0 || m.isGranted(d.Table, d.Column) { // nothing says which drop is the later, or the grant is not on the backup's column
			d.ID = unrelated
		}
		taken = append(taken, d)
	}
	for _, l := range loads {
		name := l.ID.Table()
		if id := l.Unlisted; id != m.lastDrop(name, unlisted) {
			if id == 0 && m.table(name) != nil { // the doubt stays
				id = unrelated
			}
			taken = append(taken, Drop{name, unlisted, id})
		}
		for _, column := range l.Revived { // each becomes the backup's, unless that is known to be the earlier one, or this cluster added it
			if id := ids[columnName{name, column}]; id != 0 && !m.droppedItself(name, column) {
				taken = append(taken, Drop{name, column, id})
			}
		}
		if m.table(name) != nil {
			continue
		}
		for _, c := range l.Table.Definition.Columns { // they are the backup's very columns, whatever a deleted table had
			id := ids[columnName{name, c.Name}]
			if backup == nil {
				id = unrelated
			}
			if own := m.lastDrop(name, c.Name); own != 0 && own != id {
				taken = append(taken, Drop{name, c.Name, id})
			}
		}
	}
	return taken
}

// droppedItself reports whether the last drop of a name was made in this cluster.
func (m *Machine) droppedItself(table, column string) bool {
	h := m.columnHistory(table, column)
	return h.Dropped != 0 && h.Dropped <= h.Ceiling && h.dropAt(present) == DropID(h.Dropped)
}

func (m *Machine) takeDrops(drops []Drop) {
	for _, d := range drops {
		h := m.columnHistory(d.Table, d.Column)
		m.noteDrop(&h, d.ID)
		m.setColumnHistory(d.Table, d.Column, h)
	}
}
