package api

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"regexp"
	"slices"
	"strings"
	"unicode"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/server/input"
)

const longestLocation = 1 << 10

var backupIDPattern = regexp.MustCompile(`^[a-z0-9-]{1,64}$`)

// Backups keeps track of continuous backups.
type Backups interface {
	AdvanceBackup(ctx context.Context, advance meta.AdvanceBackup) error
	DeleteBackup(ctx context.Context, id string) error
	// SettingsAt returns nil unless a round's snapshot holds the instant.
	SettingsAt(ctx context.Context, instant base.Timestamp) (*meta.Settings, error)
}

// backupID returns the id in a call's path.
func (s *server) backupID(c *call) (string, error) {
	id := c.r.PathValue("id")
	if !backupIDPattern.MatchString(id) {
		return "", base.Errorf(base.BadRequest, "a backup's id has 1 to 64 small letters, digits and hyphens, unlike %.100q", id)
	}
	err := s.refresh(c)
	if err == nil && c.view.ClusterVersion < meta.BackupsSince {
		return "", base.Errorf(base.BadRequest, "continuous backups need cluster version %d: finish the upgrade", meta.BackupsSince)
	}
	return id, err
}

func (s *server) listBackups(c *call) error {
	cluster := sha256.Sum256([]byte("backups of " + c.view.Cluster))
	list := client.ContinuousBackups{Cluster: hex.EncodeToString(cluster[:8]), Backups: []client.ContinuousBackup{}}
	for _, b := range c.view.Backups {
		list.Backups = append(list.Backups, client.ContinuousBackup{ID: b.ID, Location: b.Location, IntervalSeconds: b.Interval.Seconds(), Round: b.Round, CoveredAt: b.Covered.UTC()})
	}
	return s.replyLong(c, len(list.Backups), func() any { return list })
}

func (s *server) advanceBackup(c *call) error {
	var req client.ContinuousBackup
	if err := s.decode(c, &req); err != nil {
		return err
	}
	id, err := s.backupID(c)
	if err != nil {
		return err
	}
	interval, err := input.Seconds("interval_s", &req.IntervalSeconds, 0)
	switch {
	case err != nil:
		return err
	case req.Round == 0:
		return base.Errorf(base.BadRequest, `"round" counts from 1`)
	case len(req.Location) > longestLocation || strings.ContainsFunc(req.Location, unicode.IsControl):
		return base.Errorf(base.BadRequest, `"location" may have %d bytes, and no control character`, longestLocation)
	}
	backup := meta.Backup{ID: id, Location: req.Location, Interval: interval, Round: req.Round, Covered: req.CoveredAt, Since: s.Clock.Wall()}
	if c.view.ClusterVersion >= meta.BorrowingSince {
		backup.Key = c.key.ID
		if !c.view.RunsBackupOf(c.key.ID, meta.RoundName(id, req.Round)) { // its exports are about to go unlogged
			s.audit(c, "backup claimed", "backup", id)
		}
	}
	return c.replyDone(s.Cluster.AdvanceBackup(c.ctx(), meta.AdvanceBackup{Backup: backup, Keep: req.KeepRound}))
}

func (s *server) deleteBackup(c *call) error {
	id, err := s.backupID(c)
	if err != nil {
		return err
	}
	end := s.beginChange(c, "backup deleted", "backup", id)
	return c.replyDone(end(true, s.Cluster.DeleteBackup(c.ctx(), id)))
}

func (s *server) beginRound(c *call) error {
	var req client.RoundRequest
	if err := s.decode(c, &req); err != nil {
		return err
	}
	id, err := s.backupID(c)
	if err != nil {
		return err
	}
	lease, err := input.Seconds("lease_s", req.LeaseSeconds, defaultLease)
	if err != nil {
		return err
	}
	name := meta.RoundName(id, req.Round)
	return s.replyBackup(c, name, func() (meta.Snapshot, bool, error) {
		return s.Cluster.CreateSnapshot(c.ctx(), nil, name, nil, lease) // with no origin, since its outcome would be kept for good
	})
}

// describeRound gives the settings as they were at the instant. isPresent says that this request took the snapshot, and no table has gone meanwhile.
func (s *server) describeRound(c *call, snapshot meta.Snapshot, isPresent bool) (client.Backup, error) {
	if snapshot.TS == 0 {
		return describeBackup(c.view, snapshot)
	}
	then, err := s.Cluster.SettingsAt(c.ctx(), snapshot.TS)
	if err != nil {
		return client.Backup{}, err
	}
	if then == nil && len(snapshot.Tables) == 0 && isPresent { // all that it has are sources at earlier instants, so its own was not kept
		return describeBackup(c.view, snapshot)
	}
	isGone := func(id base.TableID) bool { return c.view.Deleted(id) && !c.view.IsPinned(id) }
	if then == nil || slices.ContainsFunc(then.Tables, isGone) {
		return client.Backup{}, base.Errorf(base.ConditionFailed, "the cluster no longer has every table of that round's instant: begin another round")
	}
	return describeInstant(c.view, snapshot, *then)
}

// keepsTables reports whether a later view has every table of an earlier one.
func keepsTables(earlier, later *meta.View) bool {
	return !slices.ContainsFunc(earlier.Tables, func(t meta.Table) bool {
		now := later.Table(t.Definition.Name)
		return now == nil || now.ID != t.ID
	})
}

// isBackupsOwn reports whether a request for exports of a snapshot is from the continuous backup that took it. That must say so, and have the backup's key.
func (c *call) isBackupsOwn(snapshot string) bool {
	if !meta.IsRound(snapshot) || c.r.Header.Get(base.BackupHeader) != "true" {
		return false
	}
	return c.view.ClusterVersion < meta.BorrowingSince || c.view.RunsBackupOf(c.key.ID, snapshot)
}

// auditExport leaves out a continuous backup's own exports, since that has one line for each round.
func (s *server) auditExport(c *call, snapshot, what string, details ...any) {
	if !c.isBackupsOwn(snapshot) {
		s.audit(c, what, details...)
	}
}
