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
	// Drops is nil if the backup does not list them.
	Drops *Drops `msg:",omitempty" since:"5"`
	Shard *Shard `msg:",omitempty" since:"5"`
	// DiscardWrites is as in [HiddenTable].
	DiscardWrites bool `msg:",omitempty" since:"6"`
	// Request is as in [Restorer].
	Request string        `msg:",omitempty" since:"7"`
	Start   *RestoreStart `msg:",omitempty" since:"7"`
}

// FinishRestore finishes some different loads, or none. If the cluster is still new, it takes the rest too.
type FinishRestore struct {
	Loads      []LoadID
	Keys       []Key
	Schedules  []Schedule
	SigningKey []byte
	WallTime   time.Time // now, by the wall clocks; the meta leader sets it
	// These are as in [BeginRestore]. Every cluster takes the drops.
	Drops *Drops `msg:",omitempty" since:"5"`
	Shard *Shard `msg:",omitempty" since:"5"`
	// DiscardWrites is as in [HiddenTable].
	DiscardWrites bool `msg:",omitempty" since:"6"`
}

func (m *Machine) beginRestore(c *BeginRestore) Result {
	result, drops := Result{Created: true}, c.Drops.byName()
	var watches bool
	for _, def := range c.Tables {
		l, refusal := m.loadToRestore(c, drops, def)
		if refusal != nil {
			return *refusal
		}
		if t := m.table(def.Name); m.Format >= DropsSince && t != nil {
			l.Revived = m.otherColumns(c, drops, def, t.Definition)
		}
		if m.Format >= DropsSince {
			l.Unlisted = m.unlistedIn(c, drops, def.Name)
		}
		earlier := find(m.Catalog.Loads, func(e HiddenTable) bool {
			return e.ID.Table() == def.Name && (e.Restore == c.ID || c.isRepeatOf(e.Table.Restorer))
		})
		if m.watch(&l, earlier, c.DiscardWrites) {
			watches = true
		}
		result.Loads = append(result.Loads, l)
	}
	if m.Format >= RestoreStartsSince && len(c.Tables) == 0 {
		result.Start = &RestoreStart{c.TS, m.Now}
	}
	result.NewCluster = m.takesSettingsWith(result.Loads)
	wanted := index(result.Loads, func(l *HiddenTable) string { return l.ID.Table() })
	m.endLoads(func(l HiddenTable) bool {
		rival := wanted[l.ID.Table()]
		return l.Restore != "" && rival != nil && rival.ID != l.ID
	})
	for _, l := range result.Loads {
		m.backdateWatch(&l, c)
		l.NewCluster, l.Lease, l.Deadline = result.NewCluster, c.Lease, m.Now.Add(c.Lease)
		if begun := m.Catalog.Load(l.ID); begun != nil {
			*begun = l
		} else {
			m.addLoad(l, c.TS)
		}
	}
	if watches {
		m.announceWatch()
	}
	if c.Shard != nil && len(result.Loads) > 0 {
		m.setDepartures(result.Loads, m.othersDeparted(result.Loads, *c.Shard))
	}
	return result
}

// hasBegun reports whether a restore has a load of each of its tables.
func (m *Machine) hasBegun(c *BeginRestore) bool {
	begun := map[string]bool{}
	for _, l := range m.Catalog.Loads {
		if l.Restore == c.ID {
			begun[l.ID.Table()] = true
		}
	}
	return !slices.ContainsFunc(c.Tables, func(def schema.Definition) bool { return !begun[def.Name] })
}

// loadToRestore returns the restore's load of a table if that ends in the same rows as a new one would, or else a load to add.
// Either way, the request is judged as if it were the first.
func (m *Machine) loadToRestore(c *BeginRestore, drops map[columnName]DropID, def schema.Definition) (HiddenTable, *Result) {
	fresh := HiddenTable{ID: NewLoadID(def.Name, c.Random), Table: Table{Definition: def}, Replace: c.Replace, Restore: c.ID}
	refusal := m.obstacleTo(&fresh)
	if t := m.table(def.Name); t != nil && c.Replace {
		fresh.Table.Definition = t.Definition
		refusal = cmp.Or(misfit(def, t.Definition), m.revival(c, drops, def, t.Definition))
	}
	for _, l := range m.Catalog.Loads {
		l.Replace = c.Replace
		if l.Restore != c.ID || l.Table.Definition.Name != def.Name || m.obstacleTo(&l) != nil {
			continue
		}
		if m.Format < DropsSince || refusal == nil && !l.emptiesColumnOf(def) {
			return l, nil
		}
	}
	if m.Format >= lateRequestsSince && refusal == nil && (m.Catalog.Load(fresh.ID) != nil || m.hasFinished(fresh.ID)) { // a load's id is never used again
		refusal = &Result{Err: tooLate("a duplicate of this request has begun the restore already")}
	}
	return fresh, refusal
}

// emptiesColumnOf reports whether one of a backup's columns has been added since the load began, and so would be null in every row.
func (l *HiddenTable) emptiesColumnOf(backup schema.Definition) bool {
	had := index(backup.Columns, func(c *schema.Column) string { return c.Name })
	return slices.ContainsFunc(l.Missed, func(change schema.Change) bool {
		return slices.ContainsFunc(change.Add, func(c schema.Column) bool { return had[c.Name] != nil })
	})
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

// goesWith returns a test for a load, and for the others of its restore.
func (m *Machine) goesWith(id LoadID) func(HiddenTable) bool {
	var load HiddenTable
	set(&load, m.Catalog.Load(id))
	return func(l HiddenTable) bool { return l.ID == id || l.Restore != "" && l.Restore == load.Restore }
}

func (m *Machine) finishRestore(c *FinishRestore) Result {
	loads, refusal := m.loadsToFinish(c)
	if refusal != nil {
		return *refusal
	}
	if len(loads) == 0 && !m.isNew() {
		return Result{}
	}
	var tables []Table
	for i := range loads {
		tables = append(tables, m.published(&loads[i]))
	}
	drops := m.dropsToTake(c.Drops, loads) // by the cluster's own grants
	if refusal := m.settle(c, loads, tables); refusal != nil {
		return *refusal
	}
	for _, id := range c.Loads {
		m.finishLoad(id)
	}
	m.takeDrops(drops)
	if m.Format >= restoreDeparturesSince && len(loads) > 0 {
		m.setDepartures(loads, nil)
	}
	m.expireSecrets()
	return Result{Created: true}
}

// loadsToFinish returns those of a restore's loads that have not finished, unless one of them cannot.
func (m *Machine) loadsToFinish(c *FinishRestore) (loads []HiddenTable, refusal *Result) {
	for _, id := range c.Loads {
		if m.hasFinished(id) {
			continue
		}
		obstacle := m.obstacleToFinish(id)
		if obstacle != nil && (c.Shard == nil || obstacle.Err.Code != base.ConditionFailed) { // another shard can only fill a gap
			return nil, obstacle
		}
		loads, refusal = append(loads, *m.Catalog.Load(id)), cmp.Or(refusal, obstacle)
	}
	if refusal != nil {
		return nil, new(m.depart(loads, *c.Shard, *refusal))
	}
	return loads, m.refuseToDiscard(loads, c.DiscardWrites)
}
