package api

import (
	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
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
	snapshot, _, refusal := s.takeSnapshot(c, client.SnapshotRequest{Name: req.Snapshot, LeaseSeconds: req.LeaseSeconds}, true)
	if refusal != nil && base.CodeOf(refusal) != base.TableNotFound {
		return refusal
	}
	if err := s.refresh(c); err != nil {
		return err
	}
	snapshot.Name = req.Snapshot
	if refusal != nil && len(c.view.Tables) > 0 { // only a cluster without tables needs no snapshot
		return base.Errorf(base.Unavailable, "the tables changed as the backup began: try again")
	}
	drops, err := s.dropsAt(c, snapshot.TS)
	if err != nil {
		return err
	}
	backup, err := describeBackup(c.view, snapshot)
	if err != nil {
		return err
	}
	backup.Settings.SigningKey, backup.Settings.Drops = signingKey.Seed(), drops
	s.audit(c, "keys read for a backup", "snapshot", req.Snapshot)
	return s.replyLong(c, len(backup.Tables)+len(backup.Settings.Keys), func() any { return backup })
}

// dropsAt returns nil if the cluster's version does not list drops.
func (s *server) dropsAt(c *call, instant base.Timestamp) ([]client.Drop, error) {
	if c.view.ClusterVersion < 5 {
		return nil, nil
	}
	drops, err := s.Cluster.DropsAt(c.ctx(), instant)
	described := []client.Drop{}
	for _, d := range drops.All {
		described = append(described, client.Drop{Table: d.Table, Column: d.Column, ID: uint64(d.ID)})
	}
	return described, err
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
	for i := range d.Grants {
		d.Grants[i].DroppedColumns = nil // no earlier instant comes back
	}
	for _, old := range k.OldSecrets {
		d.OldSecrets = append(d.OldSecrets, client.OldSecret{Hash: old.Hash[:], ExpiresAt: describeExpiry(old.ExpiresAt)})
	}
	return d
}
