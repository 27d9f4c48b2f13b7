package client

import (
	"context"
	"net/http"
	"slices"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
)

// BackupRequest asks for the instant of a backup.
type BackupRequest struct {
	// Snapshot names a snapshot of every table, which is created unless it exists.
	Snapshot     string   `json:"snapshot"`
	LeaseSeconds *float64 `json:"lease_s,omitempty"`
}

// Backup is all that a cluster holds but its rows, which are exported from the snapshot. A cluster without tables takes no snapshot.
type Backup struct {
	Snapshot     string        `json:"snapshot"`
	SnapshotTS   Timestamp     `json:"snapshot_ts,string"`
	SnapshotTime time.Time     `json:"snapshot_time,omitzero"`
	Tables       []BackupTable `json:"tables,omitempty"`
	Settings     Settings      `json:"settings"`
	// MissingSources names the sources that have no whole state to give, such as those in their first copy. Their tables are left out.
	MissingSources []string `json:"missing_sources,omitempty"`
}

// BackupTable is a table as it was at a backup's instant.
type BackupTable struct {
	Definition Table `json:"definition"`
	Rows       int64 `json:"rows"`
	// Bytes is the length of its NDJSON. Soon after a change of columns it is only an estimate.
	Bytes int64 `json:"bytes"`
	// Checksum is that of its NDJSON. It is empty while Bytes is an estimate.
	Checksum string `json:"checksum,omitempty"`
	// Source is set if the table is a source's. It is then taken at that source's own instant, SnapshotTS, which its exports of the backup's snapshot have.
	Source     *SourcePosition `json:"source,omitempty"`
	SnapshotTS Timestamp       `json:"snapshot_ts,string,omitzero"`
}

// Settings are what a restore brings into a new cluster besides the tables.
type Settings struct {
	Keys      []HashedKey       `json:"keys,omitempty"`
	Schedules []ScheduleRequest `json:"schedules,omitempty"`
	// SigningKey is the seed of the Ed25519 key that signs manifests. Whoever has it can forge one.
	SigningKey []byte `json:"signing_key,omitempty"`
	// Drops tell the backup's columns from others of their names. Every cluster takes them, new or not. They are nil in a backup of cluster version 4.
	Drops []Drop `json:"drops,omitzero"`
	// Withheld are the grants that Keys cannot have as they are. A restore only reports them.
	Withheld []WithheldGrant `json:"withheld,omitempty"`
}

// WithheldGrant names a table of a missing source, or a column or a table that is later than the position at which a backup has its source. It could cover more if it were restored without that.
type WithheldGrant struct {
	Key   string `json:"key"`
	Grant Grant  `json:"grant"`
	// Partly says that the key lacks only the later columns, since no condition is on one.
	Partly bool `json:"partly,omitempty"`
}

// Drop is the last time before a backup that a column of some name was dropped.
type Drop struct {
	Table  string `json:"table"`
	Column string `json:"column"` // empty for whatever a backup without a list has left untold
	ID     uint64 `json:"id,string"`
}

// HashedKey is an API key with the SHA-256 of its secret.
type HashedKey struct {
	Key
	Hash       []byte      `json:"hash"`
	OldSecrets []OldSecret `json:"old_secrets,omitempty"`
}

// OldSecret is the SHA-256 of a secret that a rotation has replaced, and the end of its overlap.
type OldSecret struct {
	Hash      []byte    `json:"hash"`
	ExpiresAt time.Time `json:"expires_at"`
}

// Without returns the settings with some tables taken out of keys and schedules. A schedule that has no other table goes too.
func (s Settings) Without(gone func(table string) bool) Settings {
	s.Keys, s.Schedules = slices.Clone(s.Keys), slices.Clone(s.Schedules)
	s.Withheld = slices.DeleteFunc(slices.Clone(s.Withheld), func(w WithheldGrant) bool { return gone(w.Grant.Table) })
	for i := range s.Keys {
		if k := &s.Keys[i]; k.Role == "partner" {
			k.Tables = slices.DeleteFunc(slices.Clone(k.Tables), gone)
			k.Grants = slices.DeleteFunc(slices.Clone(k.Grants), func(g Grant) bool { return gone(g.Table) })
		} else {
			k.Tables = base.MarkDeleted(k.Tables, gone)
		}
	}
	for i := range s.Schedules {
		s.Schedules[i].Tables = slices.DeleteFunc(slices.Clone(s.Schedules[i].Tables), gone)
	}
	s.Schedules = slices.DeleteFunc(s.Schedules, func(r ScheduleRequest) bool { return len(r.Tables) == 0 })
	return s
}

// BeginBackup takes a snapshot of every table, and describes the cluster. The caller exports the tables, and then deletes the snapshot.
// It fails with [ConditionFailed] if a table that has a [Grant] has been altered or replaced since the snapshot was taken.
func (c *Client) BeginBackup(ctx context.Context, req BackupRequest) (Backup, error) {
	return exchange[Backup](ctx, c, call{method: http.MethodPost, path: "/v1/backups", effect: idempotent, admin: true}, req)
}

// RestoreRequest asks for a load of each of some tables.
type RestoreRequest struct {
	// ID stands for the rows that will be sent, as a hash of the backup does. A request with the same ID gets the
	// loads that are under way, with the parts that they have. One with another ID ends them, and begins its own.
	ID     string  `json:"id"`
	Tables []Table `json:"tables,omitempty"`
	// Replace lets tables exist. Such a table keeps its definition, which must have the same key and be able to take the rows.
	Replace      bool     `json:"replace,omitempty"`
	LeaseSeconds *float64 `json:"lease_s,omitempty"` // the default is an hour
	// Snapshot, SnapshotTS and Drops are the backup's. If one of its columns has been dropped and added again, and they do not show
	// that this was before the backup, the request fails with [ConditionFailed] unless it has ReviveColumns.
	Snapshot      string    `json:"snapshot,omitempty"`
	SnapshotTS    Timestamp `json:"snapshot_ts,string,omitzero"`
	Drops         []Drop    `json:"drops,omitzero"`
	ReviveColumns bool      `json:"revive_columns,omitempty"`
	// Shard is set if several clients share the restore. It and Drops need cluster version 5.
	Shard *RestoreShard `json:"shard,omitempty"`
	// DiscardWrites is as in [LoadRequest]. Without it, writes count from when the loads that are under way began.
	DiscardWrites bool `json:"-"`
	// Start, from an earlier answer, has writes count from then. It and Request need cluster version 7.
	Start *RestoreStart `json:"start,omitempty"`
	// Request is the same whenever this restore is run again, if ID may not be. For a table that came from a restore with the same ID or Request, writes count from then.
	Request string `json:"request,omitempty"`
}

// RestoreStart is the instant of a request without tables. A client asks for one before it reads the backup, which may take long.
type RestoreStart struct {
	TS   Timestamp `json:"ts,string"`
	Time int64     `json:"time,string"` // by the cluster's own clock
}

// RestoreShard names one of the clients that share a restore. Each sends its parts, and then calls [Client.FinishRestore].
// While parts are missing, that fails with [ConditionFailed] if another is still to call it, and otherwise with [NotFound].
type RestoreShard struct {
	Name    Shard `json:"name"`
	Working int   `json:"working"` // how many of the shards have parts, and so take part
}

// Restore is some loads that are renewed, abandoned and finished together.
type Restore struct {
	ID    string        `json:"id"`
	Loads []RestoreLoad `json:"loads,omitempty"` // in the order of the request's tables
	// NewCluster says that the cluster has never had a table. Only while that holds does it take [Settings].
	NewCluster bool `json:"new_cluster"`
	// Start answers a request without tables, from cluster version 7.
	Start *RestoreStart `json:"start,omitempty"`

	// DiscardWrites is as in [Load].
	DiscardWrites bool `json:"-"`

	shard *RestoreShard // as in the request
}

// RestoreLoad is a load, with the definition that its rows must fit.
type RestoreLoad struct {
	Load       Load  `json:"load"`
	Definition Table `json:"definition"`
}

// RestoreEnd is the body of the request that finishes a restore.
type RestoreEnd struct {
	Loads    []string      `json:"loads,omitempty"`
	Settings Settings      `json:"settings"`
	Shard    *RestoreShard `json:"shard,omitempty"`
}

// BeginRestore creates hidden tables for [Client.SendParts] to fill: all of them, or none.
func (c *Client) BeginRestore(ctx context.Context, req RestoreRequest) (Restore, error) {
	restore, err := exchange[Restore](ctx, c, call{method: http.MethodPost, path: "/v1/restores", query: discardQuery(req.DiscardWrites), effect: idempotent, admin: true}, req)
	if req.Replace && !req.DiscardWrites && slices.ContainsFunc(restore.Loads, func(l RestoreLoad) bool { return !l.Load.Protected }) {
		return Restore{}, errUnprotected // its loads may have an earlier run's parts, so they stay
	}
	restore.shard, restore.DiscardWrites = req.Shard, req.DiscardWrites
	return restore, err
}

// FinishRestore is [Client.FinishLoad] for all of a restore's loads, in one step that also gives a new cluster the settings.
// That cluster keeps its own keys and schedules where the names are the same. It fails with [InUse] if a table has been created or restored meanwhile, and the cluster lacks some of the settings.
func (c *Client) FinishRestore(ctx context.Context, restore Restore, settings Settings) error {
	end := RestoreEnd{Settings: settings, Shard: restore.shard}
	for _, l := range restore.Loads {
		end.Loads = append(end.Loads, l.Load.ID)
	}
	err := c.send(ctx, call{method: http.MethodPost, path: "/v1/restores/finish", query: discardQuery(restore.DiscardWrites), effect: idempotent, admin: true}, end)
	for _, l := range restore.Loads {
		c.routes.Delete(l.Load.Table)
	}
	return err
}
