package meta

import (
	"cmp"
	"reflect"
	"slices"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/format/schema"
)

// A restore is some loads that are renewed, abandoned and finished together. Its clients keep no state: each asks for the loads by the restore's id.

// RestoreID stands for the rows of a backup.
type RestoreID string

// BeginRestore finds or adds a restore's load of each of some tables, which have different names. It ends other restores' loads of them.
type BeginRestore struct {
	ID      RestoreID
	Tables  []schema.Definition
	Random  string         // for the ids of new loads
	TS      base.Timestamp // see [BeginLoad]
	Replace bool
	Lease   time.Duration
	// Snapshot and SnapshotTS are the backup's, which may be of another cluster.
	Snapshot      string
	SnapshotTS    base.Timestamp
	ReviveColumns bool
}

// FinishRestore finishes some different loads, or none. If the cluster was new when they began, it takes the rest too.
type FinishRestore struct {
	Loads      []LoadID
	Keys       []Key
	Schedules  []Schedule
	SigningKey []byte
	WallTime   time.Time // now, by the wall clocks; the meta leader sets it
}

// isNew reports whether no table has ever had a name.
func (m *Machine) isNew() bool { return int(m.Catalog.LastTable) == len(m.Catalog.Loads)+m.FailedLoads }

func (m *Machine) beginRestore(c *BeginRestore) Result {
	result := Result{Created: true, NewCluster: m.isNew()}
	for _, def := range c.Tables {
		l, refusal := m.loadToRestore(c, def)
		if refusal != nil {
			return *refusal
		}
		result.Loads, result.NewCluster = append(result.Loads, l), result.NewCluster || l.NewCluster
	}
	wanted := index(result.Loads, func(l *HiddenTable) string { return l.ID.Table() })
	m.endLoads(func(l HiddenTable) bool {
		rival := wanted[l.ID.Table()]
		return l.Restore != "" && rival != nil && rival.ID != l.ID
	})
	for _, l := range result.Loads {
		l.NewCluster, l.Lease, l.Deadline = result.NewCluster, c.Lease, m.Now.Add(c.Lease)
		if begun := m.Catalog.Load(l.ID); begun != nil {
			*begun = l
		} else {
			m.addLoad(l, c.TS)
		}
	}
	return result
}

// loadToRestore returns the restore's load of a table if that can still finish, or else a load to add.
func (m *Machine) loadToRestore(c *BeginRestore, def schema.Definition) (HiddenTable, *Result) {
	for _, l := range m.Catalog.Loads {
		if l.Replace = c.Replace; l.Restore == c.ID && l.Table.Definition.Name == def.Name && m.obstacleTo(&l) == nil {
			return l, nil
		}
	}
	l := HiddenTable{ID: NewLoadID(def.Name, c.Random), Table: Table{Definition: def}, Replace: c.Replace, Restore: c.ID}
	if t := m.table(def.Name); t != nil && c.Replace {
		l.Table.Definition = t.Definition
		return l, cmp.Or(misfit(def, t.Definition), m.revival(c, def, t.Definition))
	}
	return l, m.obstacleTo(&l)
}

// misfit returns why a table cannot take a backup's rows, even without the columns that it has lost since, or nil.
func misfit(backup, table schema.Definition) *Result {
	if !slices.Equal(backup.PrimaryKey, table.PrimaryKey) {
		return new(failure(base.BadRequest, "table %q has another primary key than in the backup: delete it first", table.Name))
	}
	had := index(backup.Columns, func(c *schema.Column) string { return c.Name })
	for _, now := range table.Columns {
		was := cmp.Or(had[now.Name], &schema.Column{Type: now.Type, Scale: now.Scale, Nullable: true})
		if was.Type != now.Type || !reflect.DeepEqual(was.Scale, now.Scale) || was.Nullable && !now.Nullable {
			return new(failure(base.BadRequest, "column %q of table %q cannot take the backup's rows: drop it, or delete the table", now.Name, table.Name))
		}
	}
	return nil
}

// revival refuses, unless the restore asks for that, to put a dropped column's values into a later column of its name.
func (m *Machine) revival(c *BeginRestore, backup, table schema.Definition) *Result {
	if c.ReviveColumns {
		return nil
	}
	var instant base.Timestamp // another cluster's says nothing of which came first
	if (m.liveSnapshot(c.Snapshot) != nil || m.endOfSnapshot(c.Snapshot) != "") && c.SnapshotTS <= m.Catalog.Ceiling {
		instant = c.SnapshotTS
	}
	had := index(backup.Columns, func(c *schema.Column) string { return c.Name })
	for _, now := range table.Columns {
		if had[now.Name] != nil && m.columnHistory(table.Name, now.Name).Dropped > instant {
			return new(failure(base.ConditionFailed, "column %q of table %q was dropped and added again, so the backup may have the dropped one's values", now.Name, table.Name))
		}
	}
	return nil
}

// goesWith returns a test for a load, and for the others of its restore.
func (m *Machine) goesWith(id LoadID) func(HiddenTable) bool {
	var load HiddenTable
	set(&load, m.Catalog.Load(id))
	return func(l HiddenTable) bool { return l.ID == id || l.Restore != "" && l.Restore == load.Restore }
}

func (m *Machine) finishRestore(c *FinishRestore) Result {
	var tables []Table
	isNew, began := m.isNew(), m.Now
	for _, id := range c.Loads {
		if m.hasFinished(id) {
			continue
		}
		if refusal := m.obstacleToFinish(id); refusal != nil {
			return *refusal
		}
		l := m.Catalog.Load(id)
		tables, isNew, began = append(tables, m.published(l)), isNew || l.NewCluster, min(began, l.Table.Created)
	}
	if len(tables) == 0 && !isNew {
		return Result{}
	}
	if isNew {
		if refusal := m.takeSettings(c, tables, began); refusal != nil {
			return *refusal
		}
	}
	for _, id := range c.Loads {
		m.finishLoad(id)
	}
	m.expireSecrets()
	return Result{Created: true}
}

// takeSettings adds all of a backup's keys and schedules whose names are free, or none. They are checked against the tables that are about to come.
func (m *Machine) takeSettings(c *FinishRestore, coming []Table, began base.Time) (refusal *Result) {
	before := m.Catalog // whose lists are only appended to
	m.Catalog.Tables = slices.Concat(coming, before.Tables)
	var added []Subject
	for _, k := range c.Keys {
		name := subject("key", k.Name)
		if m.keyNamed(k.Name) != nil || m.history(name).Deleted > began {
			continue
		}
		for i, old := range k.OldSecrets {
			k.OldSecrets[i].Deadline = m.Now.Add(max(old.ExpiresAt.Sub(c.WallTime), 0))
		}
		refusal, added = cmp.Or(refusal, m.vetGrants(&k)), append(added, name)
		m.addKey(k)
	}
	for _, s := range c.Schedules {
		if s.Created = c.WallTime; m.Catalog.Schedule(s.Name) != nil {
			continue
		}
		if result := m.createSchedule(s); result.Err != nil {
			refusal = cmp.Or(refusal, &result)
		}
		added = append(added, subject("schedule", s.Name))
	}
	if m.Catalog.Tables = before.Tables; refusal != nil {
		m.Catalog = before
		return refusal
	}
	for _, name := range added {
		m.noteChange(&Origin{}, name, false)
	}
	if len(c.SigningKey) > 0 {
		m.Catalog.SigningKey = c.SigningKey // even if it has one, since anyone who asks for the public key makes it draw one
	}
	m.changed()
	return nil
}
