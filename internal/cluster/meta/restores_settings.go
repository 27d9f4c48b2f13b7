package meta

import (
	"cmp"
	"slices"

	"github.com/quarrytide/tidemark/internal/base"
)

// A backup's settings are its keys, schedules and signing key. They come only if the cluster is still new when the restore finishes.

// settingsSubject has the history of a cluster's taking settings. Its time of creation is when the first restore that brought any began.
const settingsSubject Subject = "settings"

// isNew reports whether no table has ever had a name.
func (m *Machine) isNew() bool { return int(m.Catalog.LastTable) == len(m.Catalog.Loads)+m.FailedLoads }

// takesSettingsWith reports whether the cluster would take settings if some loads finished now. Before format 5, it was enough that one had begun in a new cluster.
func (m *Machine) takesSettingsWith(loads []HiddenTable) bool {
	return m.isNew() || m.Format < settingsOnlyIfNewSince && slices.ContainsFunc(loads, isOfNewCluster)
}

func isOfNewCluster(l HiddenTable) bool { return l.NewCluster }

// settle takes a restore's settings if it may. It refuses a restore that was told that it may, and would now end without some of them.
func (m *Machine) settle(c *FinishRestore, loads []HiddenTable, coming []Table) *Result {
	began := m.Now
	if h := m.history(settingsSubject); h.Exists { // a backup without tables leaves the cluster new
		began = h.Created
	}
	for _, l := range loads {
		began = min(began, l.Table.Created)
	}
	switch {
	case m.takesSettingsWith(loads):
		return m.takeSettings(c, coming, began)
	case slices.ContainsFunc(loads, isOfNewCluster) && m.lacksSettingsOf(c):
		return new(failure(base.InUse, "a table has been created or restored since this restore began, so the cluster takes no keys or schedules: run it again to restore only its tables, or restore into a new cluster"))
	}
	return nil
}

func (m *Machine) lacksSettingsOf(c *FinishRestore) bool {
	return len(c.SigningKey) > 0 && !slices.Equal(c.SigningKey, m.Catalog.SigningKey) ||
		slices.ContainsFunc(c.Keys, func(k Key) bool { return m.keyNamed(k.Name) == nil }) ||
		slices.ContainsFunc(c.Schedules, func(s Schedule) bool { return m.Catalog.Schedule(s.Name) == nil })
}

// takeSettings adds all of a backup's keys and schedules whose names are free and were not deleted since a time, or none. They are checked against the tables that are about to come.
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
		name := subject("schedule", s.Name)
		s.Created = c.WallTime
		if m.Catalog.Schedule(s.Name) != nil || m.Format >= lateRequestsSince && m.history(name).Deleted > began {
			continue
		}
		if result := m.createSchedule(s); result.Err != nil {
			refusal = cmp.Or(refusal, &result)
		}
		added = append(added, name)
	}
	m.Catalog.Tables = before.Tables
	if refusal != nil {
		m.Catalog = before
		return refusal
	}
	for _, name := range added {
		m.noteChange(&Origin{}, name, false)
	}
	if m.Format >= lateRequestsSince {
		m.setHistory(settingsSubject, History{Created: began, Exists: true})
	}
	if len(c.SigningKey) > 0 {
		m.Catalog.SigningKey = c.SigningKey // even if it has one, since anyone who asks for the public key makes it draw one
	}
	m.changed()
	return nil
}
