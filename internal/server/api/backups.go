package api

import (
	"slices"
	"strings"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
)

func (s *server) beginBackup(c *call) error {
	var req client.BackupRequest
	if err := s.decode(c, &req); err != nil {
		return err
	}
	return s.replyBackup(c, req.Snapshot, func() (meta.Snapshot, bool, error) {
		return s.takeSnapshot(c, client.SnapshotRequest{Name: req.Snapshot, LeaseSeconds: req.LeaseSeconds}, true)
	})
}

// replyBackup takes a snapshot of every table, and answers with all else that a backup of it needs.
func (s *server) replyBackup(c *call, name string, take func() (meta.Snapshot, bool, error)) error {
	signingKey, err := s.Cluster.SigningKey(c.ctx()) // drawn now if need be, since partners may ask for its public half after the backup
	if err != nil {
		return err
	}
	before := c.view
	snapshot, created, refusal := take()
	if refusal != nil && base.CodeOf(refusal) != base.TableNotFound {
		return refusal
	} else if refusal != nil {
		snapshot.TakenAt = s.Clock.Wall() // a backup has a time even if there is no table
	}
	if err := s.refresh(c); err != nil {
		return err
	}
	snapshot.Name = name
	if refusal != nil && len(c.view.Tables) > 0 { // only a cluster without tables needs no snapshot
		return base.Errorf(base.Unavailable, "the tables changed as the backup began: try again")
	}
	drops, err := s.dropsAt(c, snapshot.TS)
	if err != nil {
		return err
	}
	var backup client.Backup
	if meta.IsRound(name) {
		backup, err = s.describeRound(c, snapshot, created && keepsTables(before, c.view))
	} else {
		backup, err = describeBackup(c.view, snapshot)
	}
	if err != nil {
		return err
	}
	backup.Settings.SigningKey, backup.Settings.Drops = signingKey.Seed(), drops
	if err = s.fitToSources(c, &backup); err != nil {
		return err
	}
	s.audit(c, "keys read for a backup", "snapshot", name)
	return s.replyLong(c, len(backup.Tables)+len(backup.Settings.Keys), func() any { return backup })
}

// dropsAt returns nil if the cluster's version does not list drops.
func (s *server) dropsAt(c *call, instant base.Timestamp) ([]client.Drop, error) {
	if c.view.ClusterVersion < meta.DropsSince {
		return nil, nil
	}
	drops, err := s.Cluster.DropsAt(c.ctx(), instant)
	described := []client.Drop{}
	for _, d := range drops.All {
		described = append(described, client.Drop{Table: d.Table, Column: d.Column, ID: uint64(d.ID)})
	}
	return described, err
}

// describeBackup gives the settings as they are now.
func describeBackup(v *meta.View, s meta.Snapshot) (client.Backup, error) {
	now := meta.Settings{Keys: v.Keys, Schedules: v.Schedules}
	for _, t := range v.Tables {
		now.Tables = append(now.Tables, t.ID)
	}
	b, err := describeInstant(v, s, now)
	if err != nil {
		return b, err
	}
	sliced := map[string]bool{}
	for _, k := range v.Keys {
		for _, g := range k.Grants {
			sliced[g.Table] = true
		}
	}
	for _, id := range s.Tables {
		then := v.SchemaAt(s.TS, id)
		name := then.Definition().Name
		// Beside an earlier definition, the names in a grant could mean other columns.
		if now := v.Table(name); sliced[name] && (now.ID != id || now.Schema.Revision() != then.Revision()) {
			return b, base.Errorf(base.ConditionFailed, "table %q has been altered or replaced since snapshot %q, so its grants may not fit: begin a backup under another name", name, s.Name)
		}
	}
	return b, nil
}

func describeInstant(v *meta.View, s meta.Snapshot, settings meta.Settings) (client.Backup, error) {
	b := client.Backup{Snapshot: s.Name, SnapshotTS: s.TS, SnapshotTime: snapshotTime(s.TakenAt)}
	for _, k := range settings.Keys {
		b.Settings.Keys = append(b.Settings.Keys, describeHashed(k))
	}
	for _, r := range settings.Schedules {
		b.Settings.Schedules = append(b.Settings.Schedules,
			client.ScheduleRequest{Name: r.Name, Tables: r.Tables, Cron: r.Cron, TimeZone: r.TimeZone, LeaseSeconds: new(r.Lease.Seconds())})
	}
	held := map[string]bool{}
	parts := slices.DeleteFunc(slices.Clone(v.Snapshots), func(part meta.Snapshot) bool { return !part.Part || part.Name != s.Name })
	for _, part := range append(parts, s) {
		for _, id := range part.Tables {
			table, err := describeHeld(v, part, id)
			if err != nil {
				return b, err
			}
			held[table.Definition.Name], b.Tables = true, append(b.Tables, table)
		}
	}
	for _, source := range v.Sources {
		if !source.Released && !slices.ContainsFunc(source.Tables, func(table string) bool { return held[table] }) {
			b.MissingSources = append(b.MissingSources, source.Name)
		}
	}
	gone := func(table string) bool {
		return !held[table] && v.Table(table) != nil && slices.Contains(settings.Tables, v.Table(table).ID)
	}
	withheld := grantsOn(b.Settings.Keys, func(table string) bool { // its source is missing, or it has joined since that one's position
		return gone(table) && v.OwnerOf(table) != ""
	})
	b.Settings = b.Settings.Without(gone)
	b.Settings.Withheld = withheld
	return b, nil
}

// grantsOn returns what partners have of some tables.
func grantsOn(keys []client.HashedKey, chosen func(table string) bool) (found []client.WithheldGrant) {
	for _, k := range keys {
		for _, table := range k.Tables {
			if k.Role == "partner" && chosen(table) {
				found = append(found, client.WithheldGrant{Key: k.Name, Grant: client.Grant{Table: table}})
			}
		}
		for _, g := range k.Grants {
			if chosen(g.Table) {
				found = append(found, client.WithheldGrant{Key: k.Name, Grant: g})
			}
		}
	}
	return found
}

func describeHeld(v *meta.View, s meta.Snapshot, id base.TableID) (client.BackupTable, error) {
	pinned := v.Pinned(s.TS, id)
	if pinned == nil {
		return client.BackupTable{}, base.Expired(base.EndReleased)
	}
	text := pinned.Totals.In[base.NDJSON]
	table := client.BackupTable{Definition: v.SchemaAt(s.TS, id).Definition(), Rows: pinned.Totals.Rows, Bytes: text.Bytes}
	if pinned.Unconverted == 0 {
		table.Checksum = client.FormatChecksum(text.Checksum)
	}
	if s.Part {
		table.Source, table.SnapshotTS = describePosition(s.Source), s.TS
	}
	return table, nil
}

// fitToSources gives a backup the drops and grants of each source's own instant. That may be from before a change of columns, since a backup does not wait for a follower.
func (s *server) fitToSources(c *call, b *client.Backup) error {
	const present = ^base.Timestamp(0)
	drops := map[base.Timestamp][]client.Drop{}
	for _, t := range b.Tables {
		if t.Source == nil {
			continue
		}
		for _, instant := range []base.Timestamp{t.SnapshotTS, present} {
			if drops[instant] != nil {
				continue
			}
			listed, err := s.dropsAt(c, instant)
			if err != nil {
				return err
			}
			drops[instant] = listed
		}
		fitSettings(&b.Settings, t.Definition, drops[t.SnapshotTS], drops[present])
	}
	return nil
}

// fitSettings leaves a grant on a table what it shows of an earlier instant: no later column, and nothing if it has a condition on one. It lists those that lose anything.
func fitSettings(s *client.Settings, table client.Table, dropsThen, dropsNow []client.Drop) {
	own := func(d client.Drop) bool { return d.Table == table.Name }
	later := func(name string) bool {
		return !slices.ContainsFunc(table.Columns, func(c client.Column) bool { return c.Name == name }) ||
			slices.ContainsFunc(dropsNow, func(d client.Drop) bool { return own(d) && d.Column == name && !slices.Contains(dropsThen, d) })
	}
	for i := range s.Keys {
		k := &s.Keys[i]
		var kept []client.Grant
		for _, g := range k.Grants {
			lost := g.Table == table.Name && slices.ContainsFunc(g.Where, func(w client.Condition) bool { return later(w.Column) })
			if lost || g.Table == table.Name && slices.ContainsFunc(g.Columns, later) {
				s.Withheld = append(s.Withheld, client.WithheldGrant{Key: k.Name, Grant: g, Partly: !lost})
				g.Columns = slices.DeleteFunc(slices.Clone(g.Columns), later) // the key's stay
			}
			if !lost {
				kept = append(kept, g)
			}
		}
		k.Grants = kept
	}
	s.Drops = slices.DeleteFunc(s.Drops, own)
	for _, d := range dropsThen {
		if own(d) {
			s.Drops = append(s.Drops, d)
		}
	}
	slices.SortStableFunc(s.Drops, func(a, b client.Drop) int { return strings.Compare(a.Table, b.Table) })
}

func describeHashed(k meta.Key) client.HashedKey {
	d := client.HashedKey{Key: describeKey(k, ""), Hash: k.Hash[:]}
	for i := range d.Grants {
		d.Grants[i].DroppedColumns = nil // no earlier instant comes back
	}
	for _, old := range k.OldSecrets {
		d.OldSecrets = append(d.OldSecrets, client.OldSecret{Hash: old.Hash[:], ExpiresAt: describeExpiry(old.ExpiresAt)})
	}
	return d
}
