package meta

import (
	"slices"

	"github.com/quarrytide/tidemark/internal/base"
)

// A restore's watch begins only once its client has read enough of the backup to name the tables, and ends with the swap. Two kinds of write lie outside it:
//   - Those since the client started. It asks for a [RestoreStart] before it reads anything.
//   - Those since an earlier run finished, whose client may never have heard so. A table remembers which restore made it.
//
// So a restore's load has a timestamp from before its watch, and the beginning is refused if the table's ranges have a later write.

// RestoreStartsSince is the version from which a restore protects those writes.
const RestoreStartsSince base.Version = 7

// Restorer tells a restore that is run again from another.
type Restorer struct {
	ID RestoreID
	// Request, unless it is empty, is the same in each run of a command whose ID may not be, since the last instant of a continuous backup moves on.
	Request string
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
func (m *Machine) backdateWatch(l, earlier *HiddenTable, c *BeginRestore) {
	if m.Format < RestoreStartsSince {
		return
	}
	l.Table.RestoredBy, l.Since = &Restorer{c.ID, c.Request}, 0
	t := m.table(l.Table.Definition.Name)
	if t == nil || l.Watched != t.ID {
		return
	}
	var bounds []base.Timestamp
	if earlier != nil && earlier.Since != 0 {
		bounds = append(bounds, earlier.Since)
	}
	if c.isRepeatOf(t.RestoredBy) {
		bounds = append(bounds, t.Loaded)
	}
	if c.Start != nil {
		bounds = append(bounds, c.Start.TS)
	}
	if bounds != nil {
		l.Since = slices.Min(bounds)
	}
	if c.Start != nil && m.history(subject("table", t.Definition.Name)).Created > c.Start.Time { // loaded rows are older than their swap
		l.Watched = 0
	}
}

// VetEarlierWrites refuses some loads if one could discard a write from before its watch. latest has the timestamp of each watched table's last write.
func (c *Catalog) VetEarlierWrites(loads []LoadID, latest map[base.TableID]base.Timestamp) *base.Error {
	for _, l := range c.Loads {
		if l.Since == 0 || latest[l.Watched] <= l.Since || !slices.Contains(loads, l.ID) {
			continue
		}
		if t := find(c.Tables, hasID(l.Watched)); t != nil && t.Loaded == l.Since {
			return base.Errorf(base.TableWritten, "table %q has been restored from this backup already, and has taken writes since: "+
				"to restore it again and lose those, pass --discard-writes (discard_writes=true), or else end this restore with 'tidemark loads delete %s'", l.ID.Table(), l.ID)
		}
		return base.Errorf(base.TableWritten, "table %q has taken writes since the restore began: "+
			"to lose those, pass --discard-writes (discard_writes=true), or else end the restore with 'tidemark loads delete %s', stop the writers and begin anew", l.ID.Table(), l.ID)
	}
	return nil
}
