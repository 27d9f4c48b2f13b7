package client

import (
	"encoding/json"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/format/schema"
)

// The types in this file are the bodies of the HTTP interface. The server uses them too.

type (
	// Table describes a table.
	Table = schema.Definition
	// Column describes one column of a table.
	Column = schema.Column
	// Error is a refusal or failure that the server reported.
	Error = base.Error
	// Timestamp orders transactions, and is the version of the rows that they wrote.
	Timestamp = base.Timestamp
)

// Op is one operation of a transaction.
type Op struct {
	Op        string          `json:"op"` // put, update, delete or add
	Table     string          `json:"table"`
	Row       json.RawMessage `json:"row,omitempty"`
	Key       json.RawMessage `json:"key,omitempty"`
	Set       json.RawMessage `json:"set,omitempty"`
	Column    string          `json:"column,omitempty"`
	Delta     json.RawMessage `json:"delta,omitempty"`
	Min       json.RawMessage `json:"min,omitempty"` // the least that an add may leave
	IfVersion *Timestamp      `json:"if_version,omitempty,string"`
	// AllowYearZero lets a put or an update write back a time in the year 0000, which only release 0.1 took from anyone.
	AllowYearZero bool `json:"allow_year_zero,omitempty"`
}

// Row is the answer to a point read.
type Row struct {
	Row     json.RawMessage `json:"row"`
	Version Timestamp       `json:"version,string"`
}

// Range says where to send requests for some of a table's keys.
type Range struct {
	Start    []byte   `json:"start"`  // the encoded primary key at which it begins; it ends where the next begins
	Leader   string   `json:"leader"` // a node's URL; empty if it has none that works
	Replicas []string `json:"replicas"`
}

// ExportRequest asks for an export. Only Table is required.
type ExportRequest struct {
	Table              string   `json:"table"`
	Format             string   `json:"format,omitempty"`
	LeaseSeconds       *float64 `json:"lease_s,omitempty"`
	IdleSeconds        *float64 `json:"idle_s,omitempty"`
	StorageBudgetBytes *int64   `json:"storage_budget_bytes,omitempty"`
	Snapshot           string   `json:"snapshot,omitempty"`
	// Since asks for the net changes from this earlier snapshot to Snapshot, in key order. Each row then
	// begins with a column "_op", which is "upsert" or "delete". A delete has only its key, and nulls.
	Since string `json:"since,omitempty"`
	// Wait is how long the client waits for a Snapshot that a schedule has yet to take. One that will never come fails at once.
	Wait time.Duration `json:"-"`
	// ForBackup says that a continuous backup asks for this export of its own round, which is then neither audited nor recorded.
	ForBackup bool `json:"-"`
	// MaxLateSeconds is how long after its time a schedule may have taken Snapshot or Since. The default is 5. A later one gives [SnapshotLate].
	MaxLateSeconds *float64 `json:"max_late_s,omitempty"`

	// Columns, unless it is nil, has the only columns to export. It must include the key's.
	Columns []string `json:"columns,omitzero"`
	// Where has conditions that each exported row meets.
	Where []Condition `json:"where,omitempty"`
}

// Export describes one download of a table at one instant.
type Export struct {
	ID           string    `json:"id"`
	Table        string    `json:"table"`
	Format       string    `json:"format"`
	State        string    `json:"state"`            // preparing, active, released or expired
	Reason       string    `json:"reason,omitempty"` // why it ended
	SnapshotTS   Timestamp `json:"snapshot_ts,string"`
	SnapshotTime time.Time `json:"snapshot_time,omitzero"` // the instant by the wall clock, for people
	Snapshot     string    `json:"snapshot,omitempty"`     // the snapshot's own name, even if a schedule's was asked for
	LateSeconds  float64   `json:"late_s,omitzero"`        // as in [Snapshot]
	Owner        string    `json:"owner"`
	ExpiresAt    time.Time `json:"expires_at"`
	Rows         int64     `json:"rows"`
	Bytes        int64     `json:"bytes"`
	Checksum     string    `json:"checksum"`
	HeldBytes    int64     `json:"held_bytes"`
	URL          string    `json:"url"`
	URLs         []string  `json:"urls"`

	StorageBudgetBytes int64   `json:"storage_budget_bytes,omitempty"`
	LeaseLeftSeconds   float64 `json:"lease_left_s"`
	ConfirmedBytes     int64   `json:"confirmed_bytes"`
	SentBytes          int64   `json:"sent_bytes"`
	BytesPerSecond     int64   `json:"bytes_per_s"`
	// LimitedBy is what holds a download back: "link", "cluster" or "disk". It is empty while there is none.
	LimitedBy string `json:"limited_by,omitempty"`

	// Source is set if the table is a source's. SnapshotTime is then the source's time.
	Source *SourcePosition `json:"source,omitempty"`

	// Since and SinceTS are the earlier snapshot of an export of changes.
	Since   string    `json:"since,omitempty"`
	SinceTS Timestamp `json:"since_ts,omitempty,string"`

	// SHA256 is the hash of the export's bytes, if the client that finished it gave one. See [Client.FinishExport].
	SHA256 string `json:"sha256,omitempty"`
	// Verified says that its client ended it with the report of a whole, checked copy.
	Verified bool `json:"verified,omitempty"`

	// Encoder is set for Parquet and compressed text. Bytes then counts what it makes, and Checksum is that of the TextBytes which those stand for: NDJSON, for Parquet.
	Encoder   string `json:"encoder,omitempty"`
	TextBytes int64  `json:"text_bytes,omitempty"`
	Parts     int    `json:"parts,omitempty"` // see [Client.Parts]

	// S3 is set while a Parquet export is active. Lists leave it out.
	S3 *S3Access `json:"s3,omitempty"`

	// Progress is set while the export is preparing, and runs from 0 to 1. Until then Rows, Bytes, Checksum and the URLs are not known.
	Progress *float64 `json:"progress,omitempty"`

	// Grant is what its owner's key confines it to. Only other keys are shown that, and not in lists or once it has ended.
	Grant *Grant `json:"grant,omitempty"`

	// KeyRevision counts the changes to its owner's key so far, and so tells a partner that its grant may have changed. Lists and ended exports leave it out.
	KeyRevision uint32 `json:"key_revision,omitempty"`

	// SliceID is opaque. Two exports of one table and instant that share it have the same rows, which equal checksums do not show.
	// Lists, and exports that are preparing or have ended, leave it out, and so do nodes up to release 0.6.
	SliceID string `json:"slice_id,omitempty"`

	// Schema describes the exported columns, and Where is as the request gave it. Lists and ended exports leave them out.
	Schema *Table      `json:"schema,omitempty"`
	Where  []Condition `json:"where,omitempty"`
}

// Piece is a run of whole rows in an export, a few megabytes long at most.
// A CSV header is a piece of its own.
type Piece struct {
	Offset   int64  `json:"offset"`
	Bytes    int64  `json:"bytes"`
	Checksum string `json:"checksum"`
	Node     string `json:"node"` // the URL of the node that serves it without a second hop
}

// Token is a place in an export.
type Token struct {
	Token      string          `json:"token"`
	SnapshotTS Timestamp       `json:"snapshot_ts,string"`
	LastKey    json.RawMessage `json:"last_key"`
	Offset     int64           `json:"offset"`
}

// SnapshotRequest asks for a named snapshot.
type SnapshotRequest struct {
	Name         string   `json:"name"`
	Tables       []string `json:"tables"`
	LeaseSeconds *float64 `json:"lease_s,omitempty"`
}

// Snapshot describes a named instant.
type Snapshot struct {
	Name         string    `json:"name"`
	Tables       []string  `json:"tables"`
	SnapshotTS   Timestamp `json:"snapshot_ts,string"`
	SnapshotTime time.Time `json:"snapshot_time,omitzero"` // the instant by the wall clock, for people
	ExpiresAt    time.Time `json:"expires_at"`
	Schedule     string    `json:"schedule,omitempty"` // the schedule that took it
	LateSeconds  float64   `json:"late_s,omitzero"`    // how long after its scheduled time it was taken, or zero if it was on time
	ETag         string    `json:"etag"`               // no other snapshot will have it

	// Source is as in [Export].
	Source *SourcePosition `json:"source,omitempty"`
}

// Key describes an API key. Its secret, Key, is given only when it is created or rotated.
type Key struct {
	Name       string   `json:"name"`
	Role       string   `json:"role"`
	Tables     []string `json:"tables,omitempty"`
	Grants     []Grant  `json:"grants,omitempty"`
	MaxExports int      `json:"max_exports,omitempty"`
	Key        string   `json:"key,omitempty"`
	ETag       string   `json:"etag,omitempty"` // only in lists; no other key will have it

	// MaxLeaseSeconds is the longest lease or idle limit that a partner may ask for. The default is 8 hours.
	MaxLeaseSeconds *float64 `json:"max_lease_s,omitempty"`
	// ExpiresAt, unless it is zero, is when the key stops working and its exports end. It then stays in lists, as Expired.
	ExpiresAt time.Time `json:"expires_at,omitzero"`
	Expired   bool      `json:"expired,omitempty"`
}

// Grant confines a partner to some columns and rows of a table. Its exports are narrowed to those without its asking.
type Grant struct {
	Table string `json:"table"`
	// Columns, unless it is nil, must include the key's. To the partner, the table has no others.
	Columns []string `json:"columns,omitzero"`
	// Where may name any column. The partner is not shown it.
	Where []Condition `json:"where,omitempty"`
	// DroppedColumns were in Columns until they were dropped, and the partner still has them in snapshots and exports from before that.
	// A change of the key's grants keeps only those that it names here. No request can add one.
	DroppedColumns []string `json:"dropped_columns,omitempty"`
}

// Status describes the cluster.
type Status struct {
	ClusterVersion      int      `json:"cluster_version"` // of the formats in use; see [Client.FinishUpgrade]
	Nodes               []Node   `json:"nodes"`
	Ranges              int      `json:"ranges"`
	UnderReplicated     int      `json:"under_replicated"` // ranges, and the meta group
	MetaUnderReplicated bool     `json:"meta_under_replicated"`
	Unavailable         int      `json:"unavailable"` // ranges that cannot serve, and the meta group
	Outages             []Outage `json:"outages"`     // the same, by table
	Repair              Repair   `json:"repair"`
	Snapshots           int      `json:"snapshots"`
	HistoryBytes        int64    `json:"history_bytes"`
	CacheBytes          int64    `json:"cache_bytes"`

	// LostRows names the tables that have rows in a bad block on every replica.
	LostRows []string `json:"lost_rows,omitempty"`
	// LostOutcomes names those that refuse transactions with an id in some keys, since a range of the table that they have replaced is lost.
	LostOutcomes []string `json:"lost_outcomes,omitempty"`

	Sources []Source `json:"sources,omitempty"`
}

// Repair is what the cluster has yet to copy, to replace the replicas of nodes that are dead or being removed.
type Repair struct {
	Replicas       int     `json:"replicas"`
	Bytes          int64   `json:"bytes"`           // of their rows, as NDJSON
	BytesPerSecond int64   `json:"bytes_per_s"`     // over the last two minutes
	SecondsLeft    float64 `json:"left_s,omitzero"` // at that rate; zero without progress
}

// Outage counts some ranges of one table that cannot serve.
type Outage struct {
	Table      string   `json:"table,omitempty"` // empty for the meta group
	Ranges     int      `json:"ranges"`
	WaitingFor []uint32 `json:"waiting_for"` // the ids of their voters that are down
	// These say which words would end the outage without those nodes: [Client.Vouch], [Client.GiveUpNode], or both.
	Vouch  bool `json:"vouch"`
	GiveUp bool `json:"give_up"`
	// WentBack has the ids of voters whose disks have gone back together, so that acknowledged writes may be missing.
	WentBack []uint32 `json:"went_back,omitempty"`
	// LostState has the ids of voters that have lost their saved states of these ranges to bad blocks, so that the ranges need a recovery.
	LostState []uint32 `json:"lost_state,omitempty"`
}

// Node describes one node.
type Node struct {
	ID                   uint32    `json:"id"`
	URL                  string    `json:"url"`
	PublicURL            string    `json:"public_url,omitempty"` // what partners are given in place of URL
	Role                 string    `json:"role"`                 // storage or export
	Zone                 string    `json:"zone"`                 // empty if it was given none
	State                string    `json:"state"`                // up, down or draining
	Waiting              string    `json:"waiting,omitempty"`    // why a node that answers counts as down. It is known only while the meta group is down.
	Replicas             int       `json:"replicas"`
	Leaders              int       `json:"leaders"`
	Oracle               bool      `json:"oracle"`
	DiskBytes            int64     `json:"disk_bytes"`
	DiskFreeBytes        int64     `json:"disk_free_bytes"`
	DiskPressure         int       `json:"disk_pressure"`       // from 0, roomy, to 5, refusing writes
	StartedAt            time.Time `json:"started_at,omitzero"` // of its process, by its own clock
	CPUSeconds           float64   `json:"cpu_s"`               // since then
	ReadP99Millis        float64   `json:"read_p99_ms"`
	BaselineP99Millis    float64   `json:"baseline_p99_ms"`
	ExportBytesPerSecond int64     `json:"export_bytes_per_s"`
	ExportDiskBytes      int64     `json:"export_disk_bytes"` // the most that history and the cache may take, as files
	ExportDiskUsedBytes  int64     `json:"export_disk_used_bytes"`

	RangesBehind         int       `json:"ranges_behind"`            // in which it has much to catch up on
	ObserverLagMillis    float64   `json:"observer_lag_ms,omitzero"` // how far an export node's rows may be behind
	SyncP99Millis        float64   `json:"sync_p99_ms"`              // of its last writes to its log
	CertificateExpiresAt time.Time `json:"certificate_expires_at,omitzero"`

	Yielding          string  `json:"yielding,omitempty"` // why it should lead nothing: cordoned or slow
	CordonLeftSeconds float64 `json:"cordon_left_s,omitzero"`
	Version           int     `json:"version,omitzero"`             // at which it runs
	ReleaseVersion    int     `json:"release_version,omitzero"`     // the last that its release knows
	SecretID          string  `json:"secret_id,omitempty"`          // names its --secret-file
	AcceptedSecretID  string  `json:"accepted_secret_id,omitempty"` // names its --accept-secret-file
}
