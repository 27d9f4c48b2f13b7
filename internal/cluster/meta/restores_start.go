package meta

import (
	"cmp"

	"github.com/quarrytide/tidemark/internal/base"
)

// A restore's watch begins only once its client has read enough of the backup to name the tables, and ends with the swap. Three kinds of write lie outside it:
//   - Those since the client started. It asks for a [RestoreStart] before it reads anything.
//   - Those since an earlier run finished, whose client may never have heard so.
//   - Those since the start of an earlier run whose loads have lapsed.
//
// So a table remembers its last restore, with a timestamp from before the watch, and the beginning is refused if the table's ranges have a later write.

// RestoreStartsSince is the version from which a restore protects those writes.
const RestoreStartsSince base.Version = 7

// Restorer tells a restore that is run again from another.
type Restorer struct {
	ID RestoreID
	// Request, unless it is empty, is the same in each run of a command whose ID may not be, since the last instant of a continuous backup moves on.
	Request string
	// Since is when its first run started. It is zero if it has made the table, whose writes then count from [Table.Loaded].
	Since base.Timestamp
}

// RestoreStart is when a restore's client started.
type RestoreStart struct {
	TS   base.Timestamp
	Time base.Time
}

func (c *BeginRestore) isRepeatOf(earlier *Restorer) bool {
	return earlier != nil && (earlier.ID == c.ID || c.Request != "" && earlier.Request == c.Request)
}

// backdateWatch follows [Machine.watch].
func (m *Machine) backdateWatch(l *HiddenTable, c *BeginRestore) {
	if m.Format < RestoreStartsSince {
		return
	}
	l.Table.Restorer = &Restorer{ID: c.ID, Request: c.Request}
	t := m.table(l.Table.Definition.Name)
	if t == nil || l.Watched != t.ID {
		return
	}
	start := RestoreStart{c.TS, m.Now}
	set(&start, c.Start)
	if m.history(subject("table", t.Definition.Name)).Created > start.Time { // loaded rows are older than their swap
		l.Watched = 0
		m.changed()
	}
	next := Restorer{c.ID, c.Request, start.TS}
	if c.isRepeatOf(t.Restorer) {
		next = *t.Restorer
		next.Since = min(next.Since, start.TS)
	}
	if t.Restorer == nil || *t.Restorer != next {
		t.Restorer = &next
		m.changed()
	}
}

// forgetRestorer goes with a user's ending of a load, after which its restore may begin anew. One that has made a table is still remembered.
func (m *Machine) forgetRestorer(id LoadID) {
	ended := m.goesWith(id)
	for _, l := range m.Catalog.Loads {
		if t := m.table(l.ID.Table()); l.Restore != "" && ended(l) && t != nil && t.Restorer != nil && t.Restorer.Since != 0 {
			t.Restorer = nil
		}
	}
}

// VetEarlierWrites refuses a restore's loads if one could discard a write from before its watch. latest has the timestamp of each watched table's last write.
func (c *Catalog) VetEarlierWrites(loads []HiddenTable, latest map[base.TableID]base.Timestamp) *base.Error {
	tables := index(c.Tables, func(t *Table) base.TableID { return t.ID })
	for _, l := range loads {
		switch t := tables[l.Watched]; {
		case t == nil || t.Restorer == nil || latest[t.ID] <= cmp.Or(t.Restorer.Since, t.Loaded):
		case t.Restorer.Since == 0:
			return base.Errorf(base.TableWritten, "table %q has been restored from this backup already, and has taken writes since: "+
				"to restore it again and lose those, pass --discard-writes (discard_writes=true), or else end this restore with 'tidemark loads delete %s'", l.ID.Table(), l.ID)
		default:
			return base.Errorf(base.TableWritten, "table %q has taken writes since the restore first began: "+
				"to lose those, pass --discard-writes (discard_writes=true), or else end the restore with 'tidemark loads delete %s', stop the writers and begin anew", l.ID.Table(), l.ID)
		}
	}
	return nil
}
