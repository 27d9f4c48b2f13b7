package api

import (
	"slices"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/server/input"
)

func (s *server) beginBackup(c *call) error {
	var req client.BackupRequest
	if err := s.decode(c, &req); err != nil {
		return err
	}
	signingKey, err := s.Cluster.SigningKey(c.ctx()) // drawn now if need be, since partners may ask for its public half after the backup
	if err != nil {
		return err
	}
	snapshot, err := s.snapshotOfAll(c, req)
	if err != nil {
		return err
	}
	backup, err := describeBackup(c.view, snapshot)
	if err != nil {
		return err
	}
	backup.Settings.SigningKey = signingKey.Seed()
	s.audit(c, "keys read for a backup", "snapshot", req.Snapshot)
	return s.replyLong(c, len(backup.Tables)+len(backup.Settings.Keys), func() any { return backup })
}

// snapshotOfAll returns the snapshot that has a name, or else takes one of every table. It leaves the call with a view that shows it.
func (s *server) snapshotOfAll(c *call, req client.BackupRequest) (meta.Snapshot, error) {
	none := meta.Snapshot{Name: req.Snapshot}
	if err := input.CheckName("snapshot", req.Snapshot); err != nil {
		return none, err
	}
	if err := s.refresh(c); err != nil {
		return none, err
	}
	if i := slices.IndexFunc(c.view.Snapshots, func(s meta.Snapshot) bool { return s.Name == req.Snapshot }); i >= 0 {
		return c.view.Snapshots[i], nil
	}
	all := client.SnapshotRequest{Name: req.Snapshot, LeaseSeconds: req.LeaseSeconds}
	for _, t := range c.view.Tables {
		all.Tables = append(all.Tables, t.Definition.Name)
	}
	if all.Tables == nil {
		return none, nil
	}
	snapshot, _, err := s.takeSnapshot(c, all)
	switch {
	case base.CodeOf(err) == base.TableNotFound:
		return none, base.Errorf(base.Unavailable, "a table was deleted as the backup began: try again")
	case err != nil:
		return none, err
	}
	return snapshot, s.refresh(c)
}

func describeBackup(v *meta.View, s meta.Snapshot) (client.Backup, error) {
	b := client.Backup{Snapshot: s.Name, SnapshotTS: s.TS, SnapshotTime: snapshotTime(s.TakenAt)}
	sliced, held := map[string]bool{}, map[string]bool{}
	for _, k := range v.Keys {
		b.Settings.Keys = append(b.Settings.Keys, describeHashed(k))
		for _, g := range k.Grants {
			sliced[g.Table] = true
		}
	}
	for _, r := range v.Schedules {
		b.Settings.Schedules = append(b.Settings.Schedules,
			client.ScheduleRequest{Name: r.Name, Tables: r.Tables, Cron: r.Cron, TimeZone: r.TimeZone, LeaseSeconds: new(r.Lease.Seconds())})
	}
	for _, id := range s.Tables {
		pinned := v.Pinned(s.TS, id)
		if pinned == nil {
			return b, base.Expired(base.EndReleased)
		}
		then := v.SchemaAt(s.TS, id)
		name := then.Definition().Name
		// Grants are known only as they are now. Beside an earlier definition, their names could mean other columns.
		if now := v.Table(name); sliced[name] && (now.ID != id || now.Schema.Revision() != then.Revision()) {
			return b, base.Errorf(base.ConditionFailed, "table %q has been altered or replaced since snapshot %q, so its grants may not fit: begin a backup under another name", name, s.Name)
		}
		held[name] = true
		b.Tables = append(b.Tables, client.BackupTable{Definition: then.Definition(), Rows: pinned.Totals.Rows, Bytes: pinned.Totals.In[base.NDJSON].Bytes})
	}
	b.Settings = b.Settings.Without(func(table string) bool { return !held[table] && v.Table(table) != nil })
	return b, nil
}

func describeHashed(k meta.Key) client.HashedKey {
	d := client.HashedKey{Key: describeKey(k, ""), Hash: k.Hash[:]}
	for _, old := range k.OldSecrets {
		d.OldSecrets = append(d.OldSecrets, client.OldSecret{Hash: old.Hash[:], ExpiresAt: old.ExpiresAt.UTC()})
	}
	return d
}
