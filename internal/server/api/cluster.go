package api

import (
	"context"
	"crypto/ed25519"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/cluster/recovery"
	"github.com/quarrytide/tidemark/internal/cluster/txn"
	"github.com/quarrytide/tidemark/internal/format/schema"
	"github.com/quarrytide/tidemark/internal/storage/ranges"
)

// Cluster is what the HTTP interface needs from its node. Methods bound their own
// waiting, and errors meant for users are [base.Error] values.
type Cluster interface {
	Directory
	Rows
	Exports
	Loads
	LoadParts
	Backups
	Restores
	Sources
	Recoveries
	Administration
	Maintenance
	Rescue
}

// Directory gives a node's view of the cluster.
type Directory interface {
	// Self returns this node's id.
	Self() base.NodeID
	// Now returns the cluster's time. It holds only after a successful View.
	Now() base.Time
	// MayHaveExpired reports whether a key of the node's view may have expired, or its secret's overlap ended. Refresh settles that.
	MayHaveExpired(key *meta.Key) bool
	// View returns the node's cached catalog, without I/O. It fails with Unavailable
	// if the node has not heard from the meta group lately, or has not joined yet.
	View() (*meta.View, error)
	// Refresh returns a view that shows every change made before the call.
	// Use it before saying that a table, key or export does not exist.
	Refresh(ctx context.Context) (*meta.View, error)
	// ReachesMetaGroup reports whether the node's links to a majority of the meta group work, as far as it knows.
	ReachesMetaGroup() bool
	// LiveNodes returns the nodes that are up, in id order.
	LiveNodes() []meta.Node
	// Ranges returns a table's ranges in key order, as far as this node knows them.
	Ranges(table base.TableID) []meta.Range
	// Locate returns the range that holds a key, if the node knows one.
	Locate(key base.Key) (meta.Range, bool)
	// RangeCount returns how many those are.
	RangeCount(table base.TableID) int
}

// Rows carries live traffic.
type Rows interface {
	// Read is a linearizable point read. An absent row is nil. servedBy is the range's leader.
	// Once it returns, and when Commit calls req.Check, the view has the deletions that were answered before the call.
	Read(ctx context.Context, key base.Key) (row schema.Row, version base.Timestamp, servedBy base.NodeID, err error)
	// TryRead does not block. If it reports true it calls done once, perhaps on a connection's reader.
	// With ok, done has what Read would have returned, served by this node.
	TryRead(key base.Key, done func(row schema.Row, version base.Timestamp, ok bool)) bool
	// ReadPage and ReadKeys are those of package txn. Once they return, the view is as after Read.
	ReadPage(ctx context.Context, q ranges.Query) (txn.Page, error)
	ReadKeys(ctx context.Context, keys []base.Key, mostBytes int) (map[base.Key]ranges.Found, base.Timestamp, error)
	// Stranded reports whether a key's range seems to have lost the majority of its replicas, or to be stuck. It does no I/O.
	Stranded(key base.Key) bool
	// Commit runs a transaction. req.Wanted says whether the caller's key still exists.
	Commit(ctx context.Context, req txn.Request) (base.Timestamp, error)
}

// Exports manages exports, named snapshots and their schedules. The caller has checked the key's rights.
type Exports interface {
	// CreateExports creates exports of different tables at one instant: all of them, or none.
	CreateExports(ctx context.Context, specs []meta.ExportSpec) ([]meta.Export, error)
	// FindExports returns the exports that CreateExports has made for the same specs, or nil.
	FindExports(ctx context.Context, specs []meta.ExportSpec) ([]meta.Export, error)
	// LookupExport finds any export that ever existed, or fails with ExportNotFound. It has the meta leader's word for
	// the export's state, and once it returns, the view has the deletions that were made before the call.
	LookupExport(ctx context.Context, id meta.ExportID, purpose meta.Purpose) (meta.Export, error)
	// ReleaseExport ends an export, and keeps what its client reports of its copy.
	ReleaseExport(ctx context.Context, id meta.ExportID, sha256 string, verified bool) error
	Deliveries(ctx context.Context, q meta.DeliveryQuery) (meta.DeliveryPage, error)
	// UsageOf returns only the time, and the figures of one or more exports.
	UsageOf(ctx context.Context, ids []meta.ExportID) (meta.Usage, error)
	ConfirmExport(ctx context.Context, id meta.ExportID, offset int64) error
	// SigningKey returns the key that signs manifests, which is the same on every node and changes only by a restore.
	SigningKey(ctx context.Context) (ed25519.PrivateKey, error)
	CreateSnapshot(ctx context.Context, o *meta.Origin, name string, tables []string, lease time.Duration) (s meta.Snapshot, created bool, err error)
	DeleteSnapshot(ctx context.Context, o *meta.Origin, name string) error
	CreateSchedule(ctx context.Context, o *meta.Origin, wanted meta.Schedule) (s meta.Schedule, created bool, err error)
	DeleteSchedule(ctx context.Context, o *meta.Origin, name string) error
}

// Administration changes the catalog and the membership. A change that fails with any code but OutcomeUnknown was not made.
type Administration interface {
	// Init creates the cluster with its first admin key, or fails with AlreadyExists.
	Init(ctx context.Context, admin meta.Key) error
	CreateTable(ctx context.Context, o *meta.Origin, def schema.Definition) (created bool, err error)
	// AlterTable fails with a [base.PendingError] while some node could still serve the old columns.
	AlterTable(ctx context.Context, o *meta.Origin, change meta.AlterTable) (*meta.Altered, error) // nil if the change was made before version 5
	DeleteTable(ctx context.Context, o *meta.Origin, name string) error
	// SplitTable makes each key the start of a range, and spreads the ranges over the nodes.
	SplitTable(ctx context.Context, keys []base.Key) error
	// WasMade reports whether a request is on record as carried out. A refusal that is on record is its error.
	WasMade(ctx context.Context, o *meta.Origin) (bool, error)
	// Record keeps an outcome, which is a success if refusal is nil. It returns the outcome that stands.
	Record(ctx context.Context, o *meta.Origin, refusal *base.Error) error
	CreateKey(ctx context.Context, o *meta.Origin, key meta.Key) error // assigns the id
	// ChangeKey and RotateKey return the key as it is afterwards, even if the change is pending.
	ChangeKey(ctx context.Context, o *meta.Origin, change meta.KeyChange) (meta.Key, error)
	RotateKey(ctx context.Context, o *meta.Origin, rotation meta.Rotation) (meta.Key, error)
	DeleteKey(ctx context.Context, o *meta.Origin, name string) error
	// RemoveNode starts moving a node's replicas away. It leaves the cluster when it has none.
	RemoveNode(ctx context.Context, o *meta.Origin, id base.NodeID) error
	Usage(ctx context.Context) (meta.Usage, error)
	// OutagesWithout returns the outages that there would be if some nodes stopped.
	OutagesWithout(ctx context.Context, ids []base.NodeID) ([]meta.Outage, error)
}

// Rescue is what an operator can do while the meta group is down. A process is named by its node, and by its [meta.Load.Started].
type Rescue interface {
	// Survey is Usage, but asks the members themselves if the meta group does not answer.
	Survey(ctx context.Context) (meta.Usage, error)
	// Runs returns the processes that are running.
	Runs(ctx context.Context) (map[base.NodeID]int64, error)
	// Vouch tells some processes that their disks have not gone back, and returns those that have heard it.
	Vouch(ctx context.Context, runs map[base.NodeID]int64) (map[base.NodeID]int64, error)
	// GiveUpNode acts on the word that a node will never run again, and reports whether the meta group has recorded that yet.
	GiveUpNode(ctx context.Context, id base.NodeID) (recorded bool, err error)
	// RecoverMeta says what a recovery of the meta group would do. Given that plan, it carries it out.
	RecoverMeta(ctx context.Context, plan string, ends []meta.StatedEnd) (recovery.GroupReport, error)
}
