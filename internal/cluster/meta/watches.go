package meta

import (
	"slices"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
)

// A load that replaces a table watches it, and takes its name only if nothing has been committed there meanwhile. The meta group's log decides that:
//   - From the load's beginning, a transaction on the table commits only by a verdict, whose request names the table. The beginning counts as a revocation, so every coordinator knows.
//   - Before the beginning is answered, the table's ranges finish or bar the attempts that did not know.
//   - The first such commit ends the watch, and the swap is refused. If the swap is logged first, the attempt is aborted, and runs again on the new table.
//
// journal/bugs/replace-drops-acknowledged-writes.md has the alternatives.

// WatchesSince is the version from which loads watch the tables that they replace.
const WatchesSince base.Version = 6

// RefusedLoadLease is the least lease of a load whose swap was refused, so that its user has time to decide.
const RefusedLoadLease = time.Hour

// IsWatched reports whether a commit to a table must be told to the meta group.
func (c *Catalog) IsWatched(table base.TableID) bool {
	for i := range c.Loads {
		if c.Loads[i].Watched == table {
			return true
		}
	}
	return false
}

// WatchedBy returns the tables that some loads watch, and that still have their names.
func (c *Catalog) WatchedBy(loads []LoadID) (tables []base.TableID) {
	for _, l := range c.Loads {
		if l.Watched != 0 && slices.Contains(loads, l.ID) && !c.Deleted(l.Watched) {
			tables = append(tables, l.Watched)
		}
	}
	return tables
}

// Protects reports whether a load's swap is refused if it would discard writes.
func (l *HiddenTable) Protects() bool { return l.Replace && !l.DiscardWrites }

// WouldDiscard reports whether a load's swap would be refused, since the table of its name has had writes since it began, or may have.
func (c *Catalog) WouldDiscard(l *HiddenTable) bool {
	t := find(c.Tables, func(t Table) bool { return t.Definition.Name == l.Table.Definition.Name })
	return l.Protects() && t != nil && t.ID != l.Watched
}

// watch settles what a load watches. earlier is the load that it goes on with, or nil. It reports whether a new watch has begun.
func (m *Machine) watch(l, earlier *HiddenTable, discardWrites bool) (begun bool) {
	if m.Format < WatchesSince {
		return false
	}
	l.DiscardWrites, l.Watched = discardWrites, 0
	switch t := m.table(l.Table.Definition.Name); {
	case !l.Protects():
	case earlier != nil && earlier.Protects():
		l.Watched = earlier.Watched
	case t != nil:
		l.Watched, begun = t.ID, true
	}
	return begun
}

// announceWatch keeps any attempt from committing by a catalog that lacks a new watch.
func (m *Machine) announceWatch() {
	m.changed()
	m.noteRevocation()
}

// endWatches goes with a commit to some tables, or with a loss of the entries that would show one.
func (m *Machine) endWatches(written func(base.TableID) bool) {
	for i := range m.Catalog.Loads {
		if l := &m.Catalog.Loads[i]; l.Watched != 0 && written(l.Watched) {
			l.Watched = 0
			m.changed()
		}
	}
}

// refuseToDiscard returns the refusal of some loads that could otherwise finish, or nil. It keeps them for their user's decision.
func (m *Machine) refuseToDiscard(loads []HiddenTable, discardWrites bool) *Result {
	i := slices.IndexFunc(loads, func(l HiddenTable) bool { return m.Catalog.WouldDiscard(&l) })
	if m.Format < WatchesSince || discardWrites || i < 0 {
		return nil
	}
	id := loads[i].ID
	kept := m.goesWith(id)
	for i := range m.Catalog.Loads {
		if l := &m.Catalog.Loads[i]; kept(*l) && l.Lease < RefusedLoadLease {
			l.Lease = RefusedLoadLease
			m.changed()
		}
	}
	m.renewLoad(id)
	return new(failure(base.TableWritten, "table %q was not replaced, since that could discard writes which it has taken since the load began", id.Table()))
}

// swapIn is [Machine.finishLoad] at a user's request.
func (m *Machine) swapIn(id LoadID, discardWrites bool) Result {
	if m.obstacleToFinish(id) == nil {
		if refusal := m.refuseToDiscard([]HiddenTable{*m.Catalog.Load(id)}, discardWrites); refusal != nil {
			return *refusal
		}
	}
	return m.finishLoad(id)
}

// ErrUnwatched refuses a replacement in a cluster that cannot tell whether it would discard writes.
func ErrUnwatched() *base.Error {
	return base.Errorf(base.TableWritten, "until 'tidemark upgrade finish' has raised it to version %d, the cluster cannot tell whether a replacement would discard writes: "+
		"finish the upgrade, or stop the writers and pass --discard-writes (discard_writes=true)", WatchesSince)
}
