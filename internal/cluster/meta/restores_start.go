package meta

import (
	"slices"

	"github.com/quarrytide/tidemark/internal/base"
)

// A restore's watch begins only once its client has read enough of the backup to name the tables, and ends with the swap. Three kinds of write lie outside it:
//   - Those since the client started. It asks for a [RestoreStart] before it reads anything.
//   - Those since an earlier run finished, whose client may never have heard so.
//   - Those since the start of an earlier run whose loads have lapsed.
//
// So a table remembers the restore that made it and those that have begun to replace it, each with a timestamp from before its watch, and the beginning is refused if the table's ranges have a later write.

// RestoreStartsSince is the version from which a restore protects those writes.
const RestoreStartsSince base.Version = 7

// Restorer tells a restore that is run again from another.
type Restorer struct {
	ID RestoreID
	// Request, unless it is empty, is the same in each run of a command whose ID may not be, since the last instant of a continuous backup moves on.
	Request string
}

// isSame reports whether two are runs of one restore.
func (r *Restorer) isSame(other *Restorer) bool {
	return r != nil && other != nil && (r.ID == other.ID || r.Request != "" && r.Request == other.Request)
}

// Replacer is a restore that has begun to replace a table.
type Replacer struct {
	Restorer Restorer
	Since    base.Timestamp // when its first run started
}

// maxReplacers is how many a table remembers.
const maxReplacers = 16

// RestoreStart is when a restore's client started.
type RestoreStart struct {
	TS   base.Timestamp
	Time base.Time
}

func (c *BeginRestore) isRepeatOf(earlier *Restorer) bool {
	return earlier.isSame(&Restorer{c.ID, c.Request})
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
	switch i := slices.IndexFunc(t.Replacers, func(r Replacer) bool { return c.isRepeatOf(&r.Restorer) }); {
	case i < 0:
		kept := t.Replacers[max(0, len(t.Replacers)+1-maxReplacers):]
		t.Replacers = append(slices.Clip(kept), Replacer{*l.Table.Restorer, start.TS})
		m.changed()
	case start.TS < t.Replacers[i].Since:
		t.Replacers = slices.Clone(t.Replacers)
		t.Replacers[i].Since = start.TS
		m.changed()
	}
}

// forgetReplacer goes with a user's ending of a load, after which its restore may begin anew.
func (m *Machine) forgetReplacer(id LoadID) {
	ended := m.goesWith(id)
	for _, l := range m.Catalog.Loads {
		t := m.table(l.ID.Table())
		if t == nil || !ended(l) {
			continue
		}
		var others []Replacer
		for _, r := range t.Replacers {
			if !r.Restorer.isSame(l.Table.Restorer) {
				others = append(others, r)
			}
		}
		t.Replacers = others
	}
}

// VetEarlierWrites refuses a restore's loads if one could discard a write from before its watch. latest has the timestamp of each watched table's last write.
func (c *Catalog) VetEarlierWrites(loads []HiddenTable, latest map[base.TableID]base.Timestamp) *base.Error {
	tables := index(c.Tables, func(t *Table) base.TableID { return t.ID })
	begun := index(c.Loads, func(l *HiddenTable) LoadID { return l.ID })
	for _, l := range loads {
		t := tables[l.Watched]
		if t == nil || begun[l.ID] == nil {
			continue
		}
		restorer := begun[l.ID].Table.Restorer
		switch {
		case restorer.isSame(t.Restorer) && latest[t.ID] > t.Loaded:
			return base.Errorf(base.TableWritten, "table %q has been restored from this backup already, and has taken writes since: "+
				"to restore it again and lose those, pass --discard-writes (discard_writes=true), or else end this restore with 'tidemark loads delete %s'", l.ID.Table(), l.ID)
		case slices.ContainsFunc(t.Replacers, func(r Replacer) bool { return restorer.isSame(&r.Restorer) && latest[t.ID] > r.Since }):
			return base.Errorf(base.TableWritten, "table %q has taken writes since the restore first began: "+
				"to lose those, pass --discard-writes (discard_writes=true), or else end the restore with 'tidemark loads delete %s', stop the writers and begin anew", l.ID.Table(), l.ID)
		}
	}
	return nil
}
