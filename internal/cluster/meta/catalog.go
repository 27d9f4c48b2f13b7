package meta

import (
	"encoding/hex"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/format/schema"
)

// CatalogVersion rises with every change to the catalog.
type CatalogVersion uint64

// Catalog is what every node caches: all of the meta group's state except
// the range map and the pins' sections. A cached one is never changed, only replaced.
type Catalog struct {
	Version  CatalogVersion
	Ceiling  base.Timestamp // no timestamp this high has been issued
	Replicas int            // how many replicas each range should have

	Cluster      string       // random, so that nodes of two clusters cannot mix
	SegmentBytes int64        // for new tables
	LastTable    base.TableID // a table up to this one that is in neither Tables nor Loads has been deleted

	Nodes     []Node
	Tables    []Table
	Closing   []Table       // deleted or replaced tables whose ranges may still be needed
	Loads     []HiddenTable `msg:",omitempty"`
	Keys      []Key
	Pins      []Pin      // oldest first
	Snapshots []Snapshot // the live ones
	Schedules []Schedule `msg:",omitempty"`
	Exports   []Export   // the active ones, and the last few to end
	Sizing    []Export   `msg:",omitempty"` // its own, which have snapshots measured after a change of columns

	Revocations []Revocation `msg:",omitempty"` // those that are pending, oldest first

	Expelled []base.Expulsion `msg:",omitempty"` // in the order of the rulings, for as long as those replicas exist

	Era         Era
	Shortenings uint32     `msg:",omitempty"` // how many commands have shortened leases by the nodes' [Timers]
	Recoveries  []Recovery `msg:",omitempty"` // oldest first

	// ClusterVersion is the one that every node takes.
	ClusterVersion base.Version
	// SigningKey is the seed of the Ed25519 key that signs manifests. It is empty until that is first needed.
	SigningKey []byte `msg:",omitempty"`

	Doubt *ClockUncertainty `msg:",omitempty"` // only in format 3

	// Recent has the [Origin] ids of the last changes by name, oldest first.
	Recent [][]byte `msg:",omitempty" since:"5"`

	Successors   []Successor `msg:",omitempty" since:"6"`
	LastFounding uint64      `msg:",omitempty" since:"6"` // see [base.Founding]

	Backups []Backup `msg:",omitempty" since:"6"`
	Sources []Source `msg:",omitempty" since:"6"`
}

// Node is a member of the cluster.
type Node struct {
	ID       base.NodeID
	Addr     string // host:port, for peers
	URL      string // for clients
	Token    string // chosen by the store, so that a repeated join yields the same id
	Draining bool   // its replicas are moving away; it is removed when it has none
	Lost     bool   // its data is gone, and it will never answer again

	// Presumed says that it counts as lost only because another store has taken its address. It may just be frozen.
	Presumed bool `msg:",omitempty" json:",omitempty"`

	Role NodeRole `msg:",omitempty" json:",omitempty"`
	// PublicURL, if set, is what partners are given in place of URL. Several nodes may share one.
	PublicURL string `msg:",omitempty" json:",omitempty"`
	// Zone names the nodes that may fail together. A node without one is a zone of its own.
	Zone string `msg:",omitempty" json:",omitempty"`
	// Moves counts the changes of Addr. Of two reports of an address, the one with more moves is the later.
	Moves uint32 `msg:",omitempty" json:",omitempty"`
	// Slow says that its machine has lately been far slower than the others, and Slowdowns how often it has been found so.
	Slow      bool   `msg:",omitempty" json:"-"`
	Slowdowns uint32 `msg:",omitempty" json:"-"`
	// CordonedUntil is zero unless a [Cordon] holds.
	CordonedUntil base.Time `msg:",omitempty" json:",omitempty"`
	// Joined is in the logs of disk format 3, and is no longer used.
	Joined uint64 `msg:",omitempty" json:",omitempty"`
}

// NodeRole is the job that a node has for its whole life.
type NodeRole uint8

const (
	// StorageNode is a node that votes, leads ranges and coordinates transactions.
	StorageNode NodeRole = iota
	// ExportNode is a node that serves exports. Nothing on it is irreplaceable, and no write waits for it.
	ExportNode
)

// Table is a table in the catalog.
type Table struct {
	ID         base.TableID
	Definition schema.Definition
	// Created keeps its [ETag] from coming again once folders have been put back from images, as its id would. Formats before 4 left it zero.
	Created base.Time `msg:",omitempty"`
	// Succeeded is when it was created, if an earlier table had its name. A transaction that was sent before then may be meant for that one.
	Succeeded base.Time `msg:",omitempty"`
	// Loaded is the timestamp of the rows with which a load made it. No replica of such a table may begin empty.
	Loaded base.Timestamp `msg:",omitempty"`
	// Until is set once a load has replaced it. A repeat of one of its transactions may come until then.
	Until base.Time `msg:",omitempty"`
	// Evolution is nil until its columns change.
	Evolution *Evolution `msg:"Lineage,omitempty"`
	// Restorer is the restore that has made it, and Replacers are the last ones that have begun to replace it. Neither is changed in place.
	Restorer  *Restorer  `msg:",omitempty" since:"7"`
	Replacers []Replacer `msg:",omitempty" since:"7"`
	// Label is as in [SetLabel].
	Label string `msg:",omitempty" since:"7"`
}

// Role is what an API key may do.
type Role string

// The roles.
const (
	Admin   Role = "admin"
	Monitor Role = "monitor"
	Reader  Role = "reader"
	Writer  Role = "writer"
	Partner Role = "partner"
)

// KeyID names an API key. It is never reused, even when the name is.
type KeyID uint64

// Key is an API key. Only the hash of its secret is stored.
type Key struct {
	ID         KeyID
	Name       string
	Hash       [32]byte // SHA-256 of the secret
	Role       Role
	Tables     []string // the tables that a partner may export, or that a reader or writer may use
	MaxExports int      // active at once; zero means no limit of its own

	Grants   []Grant       `msg:",omitempty"` // the other tables that a partner may export, in part
	MaxLease time.Duration `msg:",omitempty"` // see [Key.LongestLease]
	// Seed is set in the key that init made, whose secret follows from it and the cluster's secret.
	Seed string `msg:",omitempty"`

	Revision   uint32      `msg:",omitempty"` // how often its settings have changed
	OldSecrets []OldSecret `msg:",omitempty"`
	ExpiresAt  time.Time   `msg:",omitempty"` // zero for never
	Expired    bool        `msg:",omitempty"`
}

// Pin holds some tables as they stood at one timestamp.
type Pin struct {
	TS     base.Timestamp
	Ready  bool // every range has reported its totals
	Tables []PinnedTable
	// HasSettings says that the store has its [Settings].
	HasSettings bool `msg:",omitempty" since:"6"`
	// Sources are those that were whole at its cut. It keeps them only until it is ready.
	Sources []base.SourcePosition `msg:",omitempty" since:"6"`
}

// PinnedTable is one table's part of a pin.
type PinnedTable struct {
	Table  base.TableID
	Totals base.Totals
	// From is the first key that some export still needs. It is the start of a section.
	From base.Key
	// Pages counts the [SectionsPage] records that it has.
	Pages int `msg:",omitempty"`
	// Unconverted is the NDJSON of the sections whose totals are of earlier columns. Unless it is zero, only the count of rows is right.
	Unconverted int64 `msg:",omitempty"`
}

// Snapshot is a pin that a user has named.
type Snapshot struct {
	Name      string
	TS        base.Timestamp
	Tables    []base.TableID
	Deadline  base.Time
	ExpiresAt time.Time // Deadline by the wall clocks, as they were when it was created

	TakenAt  time.Time `msg:",omitempty"` // the instant by the wall clock
	Schedule string    `msg:",omitempty"` // the schedule that took it, while that exists

	CrossedGap bool          `msg:",omitempty"` // so ExpiresAt counts too; see [Gap]
	Leeway     time.Duration `msg:",omitempty"` // its [Claim]'s
	Doubt      time.Duration `msg:",omitempty"` // only in format 3
	Expiries   Expiries      `msg:",omitempty" since:"5"`
	// Orphaned says that a schedule took it, and has been deleted since.
	Orphaned bool `msg:",omitempty" since:"6"`
	// Source is set if its tables are a source's. Hold says that it is the follower's own, and Part that it belongs to the snapshot of all tables that has its name.
	Source *base.SourcePosition `msg:",omitempty" since:"6"`
	Hold   bool                 `msg:",omitempty" since:"6"`
	Part   bool                 `msg:",omitempty" since:"6"`
}

// ExportID names an export. It has a stem, which all repeats of a request share, and then a random ending.
// So an id, with its URL and its tokens, never names other bytes, even once a cluster has been put back to an earlier image of its folders.
// The ids of earlier releases are only a stem.
type ExportID string

const stemBytes, endingBytes = 10, 5

// NewExportID returns an id for the request that has a digest. It takes its ending from the start of random.
func NewExportID(request, random []byte) ExportID {
	return ExportID(hex.EncodeToString(request[:stemBytes]) + hex.EncodeToString(random[:endingBytes]))
}

// Stem returns the part that all repeats of a request share.
func (id ExportID) Stem() string { return string(id[:min(len(id), 2*stemBytes)]) }

// Export is one download of one table at one instant.
type Export struct {
	ID        ExportID
	Owner     KeyID
	OwnerName string
	Table     base.TableID
	TableName string
	Format    base.Format
	TS        base.Timestamp
	Snapshot  string    // the named snapshot that it was taken from, if any
	TakenAt   time.Time `msg:",omitempty"` // the instant by the wall clock

	Recipe   *Recipe      `msg:",omitempty"` // nil for a whole table
	Since    Earlier      `msg:",omitzero"`
	Measured *base.Totals `msg:",omitempty"` // of the recipe's rows; until it is set, Rows and Size are unknown
	Rows     int64
	Size     base.Size // of the whole file, a CSV header included

	// With an encoder, the file is a row of parts, and Size has the sum of their lengths and the checksum of the text that they stand for.
	Encoder   base.Encoder `msg:",omitzero"`
	Parts     int          `msg:",omitempty"` // zero until all are listed
	TextBytes int64        `msg:",omitempty"`

	Via       base.NodeID `msg:",omitempty"` // the node at which it was asked for
	Created   base.Time
	Deadline  base.Time
	ExpiresAt time.Time // Deadline by the wall clocks, as they were when it was created
	Idle      time.Duration
	Budget    int64 // zero means none

	Confirmed int64          // the client has stored the bytes below this offset
	Needs     base.Key       // the start of the first section that it may still read
	Ended     base.EndReason // empty while it is active
	SHA256    string         `msg:",omitempty"` // of the whole file, if the client that deleted the export gave it

	// These are for its [Delivery]. The times are by the wall clocks.
	CreatedAt time.Time `msg:",omitempty"`
	EndedAt   time.Time `msg:",omitempty"`
	Sent      int64     `msg:",omitempty"` // see [Sent]; it is set when the export ends
	Verified  bool      `msg:",omitempty"` // its client has reported a whole, checked copy

	CrossedGap bool          `msg:",omitempty"` // so ExpiresAt counts too; see [Gap]
	Leeway     time.Duration `msg:",omitempty"` // its [Claim]'s
	Doubt      time.Duration `msg:",omitempty"` // only in format 3
	Expiries   Expiries      `msg:",omitempty" since:"5"`
	Lapsed     bool          `msg:"-"` // only in a node's cache; see [View.At]
	// Late is the [Snapshot.Lateness] of its snapshot.
	Late time.Duration `msg:",omitempty" since:"6"`
	// Source is set if its table was a source's. TakenAt is then the source's time.
	Source *base.SourcePosition `msg:",omitempty" since:"6"`
	// Borrowed says that it is of a round's snapshot, and that the backup did not ask for it.
	Borrowed bool `msg:",omitempty" since:"7"`
	// PartsHash is in the names of a measured export's parts, unless it is zero. See [Export.PartName].
	PartsHash uint32 `msg:",omitempty" since:"7"`
}

// ExportSpec asks for an export.
type ExportSpec struct {
	ID       ExportID // chosen by the node that takes the request; its stem comes from Repeat
	Owner    KeyID
	Table    string
	Format   base.Format
	Encoder  base.Encoder `msg:",omitempty"`
	Snapshot string       // optional
	Since    string       `msg:",omitempty"` // with Snapshot, it asks for the changes since this earlier one
	Slice    schema.Slice `msg:",omitempty"`
	Lease    time.Duration
	Idle     time.Duration
	Budget   int64
	Via      base.NodeID `msg:",omitempty"` // the node that took the request
	Repeat   string      // optional: the same request with the same Repeat gets the same export
	// Async says that the client can wait for a whole export that is preparing.
	Async bool `msg:",omitempty"`
	// CountOnly says that only the totals are wanted. No export is kept, so it needs no place among the downloads.
	CountOnly bool `msg:",omitempty"`
	// MaxLate is the longest delay of a scheduled snapshot that it accepts. Zero means [OnTime].
	MaxLate time.Duration `msg:",omitempty" since:"6"`
	// Borrowed is as in [Export].
	Borrowed bool `msg:",omitempty" since:"7"`
}
