package meta

import (
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/format/schema"
)

// Command is one entry of the meta group's log. At most one field after Origin is set;
// with none, it only moves the clock.
type Command struct {
	Now base.Time
	Gap Gap `msg:",omitempty"` // goes with Now
	// Passed is a time of day that most voters' wall clocks have reached, or zero.
	Passed time.Time `msg:",omitempty"`
	// Timers says what the nodes' own timers leave of some leases at Now.
	Timers Remainders `msg:",omitempty"`
	// Only format 3 has these: see [ClockUncertainty].
	Doubt *ClockUncertainty `msg:",omitempty"`
	Epoch time.Time         `msg:",omitempty"`
	// KeepTables has the tables of every snapshot that ends from now on recorded, and partners' exports counted, which older logs do not expect.
	KeepTables bool `msg:",omitempty"`
	// Format is the version at which its proposer ran. A log must replay to the state that it first led to, so a rule that changes
	// what a command does applies only from the first command of its version on. Versions before 4 left it zero.
	Format base.Version `msg:",omitempty"`
	// Origin goes with an admin's change. Older logs have none.
	Origin *Origin `msg:",omitempty"`

	// RaiseCeiling opens a new window of timestamps, and abandons any pin that is not ready.
	RaiseCeiling bool           `msg:",omitempty"`
	Skip         base.Timestamp `msg:",omitempty"` // goes with RaiseCeiling: see [TermSkip]
	BeginPin     []base.TableID `msg:",omitempty"` // only in formats 1 to 3
	OpenPin      *OpenPin       `msg:",omitempty"`
	AbandonPin   base.Timestamp `msg:",omitempty"`
	// Cut lets the oracle pass a pin that every range has armed.
	Cut       base.Timestamp `msg:",omitempty"`
	Sections  *SectionsPage  `msg:",omitempty"`
	FinishPin *FinishPin     `msg:",omitempty"`
	// EvictPin ends every export and snapshot that uses a pin, to free disk space.
	EvictPin base.Timestamp `msg:",omitempty"`
	Witness  *Witness       `msg:",omitempty"` // only in format 3

	Claim          *Claim       `msg:",omitempty"` // without a new pin
	Measurement    *Measurement `msg:",omitempty"`
	Parts          *PartsReport `msg:",omitempty"`
	EndExport      *EndExport   `msg:",omitempty"`
	Confirm        *Confirm     `msg:",omitempty"`
	Sent           []Sent       `msg:",omitempty"`
	DeleteSnapshot string       `msg:",omitempty"`

	CreateSchedule *Schedule `msg:",omitempty"`
	DeleteSchedule string    `msg:",omitempty"`

	CreateTable *CreateTable `msg:",omitempty"`
	AlterTable  *AlterTable  `msg:",omitempty"`
	DeleteTable string       `msg:",omitempty"`
	CloseFirst  bool         `msg:",omitempty"` // goes with DeleteTable, which otherwise purges at once, as older logs expect
	PurgeTable  base.TableID `msg:",omitempty"` // its ranges are closed and finished, so they can go
	CreateKey   *Key         `msg:",omitempty"`
	DeleteKey   string       `msg:",omitempty"`
	ChangeKey   *KeyChange   `msg:",omitempty"`
	RotateKey   *Rotation    `msg:",omitempty"`
	Answering   *Answering   `msg:",omitempty"` // only in logs of disk format 3

	BeginLoad   *BeginLoad `msg:",omitempty"`
	AddPart     *AddPart   `msg:",omitempty"`
	RenewLoad   LoadID     `msg:",omitempty"`
	FinishLoad  LoadID     `msg:",omitempty"`
	AbandonLoad LoadID     `msg:",omitempty"`

	BeginRestore  *BeginRestore  `msg:",omitempty"`
	FinishRestore *FinishRestore `msg:",omitempty"`

	// VerdictBatch has no use for the time, and goes without it.
	VerdictBatch *VerdictBatch `msg:"Hearing,omitempty"`
	Verdict      *Verdict      `msg:",omitempty"`
	// ForgetVerdicts says that no range will ever need the verdict on an attempt that began before then.
	ForgetVerdicts base.Time `msg:",omitempty"`
	// Complete names the revocations that every range concerned has heard of.
	Complete []CatalogVersion `msg:",omitempty"`

	RaiseVersion base.Version `msg:",omitempty"`
	Slowness     *Slowness    `msg:",omitempty"`
	Cordon       *Cordon      `msg:",omitempty"`

	// SigningKey becomes the catalog's, unless that has one.
	SigningKey []byte `msg:",omitempty"`

	Recover        []Recovery      `msg:",omitempty"`
	FinishRecovery *FinishRecovery `msg:",omitempty"`

	// Join adds the node with this token, or changes its address.
	Join    *Node       `msg:",omitempty"`
	Drain   base.NodeID `msg:",omitempty"`
	IsDown  bool        `msg:",omitempty"` // goes with Drain: the leader does not hear the node. Older logs do not say so.
	Forget  base.NodeID `msg:",omitempty"`
	KeepOut bool        `msg:",omitempty"` // goes with Forget: a node that was removed is remembered as such, which older logs do not expect
	Lose    base.NodeID `msg:",omitempty"` // its data is given up
	GiveUp  base.NodeID `msg:",omitempty"` // an operator says that it will never run again
	Ranges  []Range     `msg:",omitempty"`

	Expel            []Expel          `msg:",omitempty"`
	ForgetExpulsions []base.Expulsion `msg:",omitempty"`

	// Outcome is recorded for the request in Origin, unless that has one.
	Outcome *Outcome `msg:",omitempty" since:"5"`

	FileAccount *FileAccount `msg:",omitempty" since:"5"`
	SiftTrail   *SiftTrail   `msg:",omitempty" since:"5"`
	// Walls are the clocks from which Passed was taken.
	Walls *WallClocks `msg:",omitempty" since:"5"`

	DiscardWrites bool `msg:",omitempty" since:"6"` // goes with FinishLoad: see [HiddenTable]

	Retiring *Retiring `msg:",omitempty" since:"6"`
	// Tie names a generation of the meta group, whose joint change is to be kept up. It goes by itself.
	Tie uint32 `msg:",omitempty" since:"6"`

	AdvanceBackup *AdvanceBackup `msg:",omitempty" since:"6"`
	DeleteBackup  string         `msg:",omitempty" since:"6"`
	KeepSettings  bool           `msg:",omitempty" since:"6"` // goes with Cut: see [Settings]

	OpenSource    *OpenSource    `msg:",omitempty" since:"6"`
	Step          *Step          `msg:",omitempty" since:"6"`
	Aim           *Aim           `msg:",omitempty" since:"6"`
	ReleaseSource *ReleaseSource `msg:",omitempty" since:"6"`
	DeleteSource  string         `msg:",omitempty" since:"6"`

	SetLabel *SetLabel `msg:",omitempty" since:"7"`
}

// FinishPin records what the ranges reported of an instant, and who will use it.
type FinishPin struct {
	TS       base.Timestamp
	Sections []Sections // one for each of the pin's tables
	Claims   []Claim
}

// Sections tile one table as it was at a pin.
type Sections []base.Extent

// Claim asks for an export or a named snapshot.
type Claim struct {
	Export     *ExportSpec
	With       []ExportSpec `msg:",omitempty"` // more exports, of other tables
	Snapshot   *SnapshotSpec
	MaxExports int           // in the whole cluster
	WallTime   time.Time     // now, by the wall clocks
	Leeway     time.Duration `msg:",omitempty"` // how much later it is by the other half of them, if they are evenly split
	TakenAt    time.Time     `msg:",omitempty"` // when its new instant was cut, for display
}

// SnapshotSpec asks for a named snapshot.
type SnapshotSpec struct {
	Name   string
	Tables []string // none means every table that there is at the instant
	Lease  time.Duration
	Firing *Firing `msg:",omitempty"` // nil for a user's snapshot
	Origin *Origin `msg:",omitempty"` // nil for a schedule's
	// Hold says that it is for a follower that is about to split its tables.
	Hold bool `msg:",omitempty" since:"6"`
}

// EndExport ends an export, if it has not ended.
type EndExport struct {
	ID       ExportID
	Reason   base.EndReason
	SHA256   string `msg:",omitempty"` // see [Export], as for the others
	Verified bool   `msg:",omitempty"`
	Sent     int64  `msg:",omitempty"`
}

// Confirm says that a client has stored the bytes below Offset.
type Confirm struct {
	ID     ExportID
	Offset int64
}

// Sent is how many bytes of an export the nodes have sent, uncompressed and with repeats.
type Sent struct {
	ID    ExportID
	Bytes int64
	Via   []base.NodeID `msg:",omitempty"`           // the nodes at which it has been used
	Idle  time.Duration `msg:",omitempty" since:"5"` // for at least how long it has not been
	// Forgiven is the idle time before that, and since its last use, which nodes' failures have started again.
	Forgiven time.Duration `msg:",omitempty" since:"5"`
}

// CreateTable adds a table, with one range.
type CreateTable struct {
	Definition schema.Definition
	Range      base.RangeID
	Nodes      []base.NodeID
	Demoted    []base.NodeID `msg:",omitempty"` // those of the nodes that begin without a vote
	// Known, which only formats before 4 have, is a version of the catalog that every node that served had.
	Known CatalogVersion `msg:",omitempty"`
}

// Result answers a command.
type Result struct {
	Removed        bool           `msg:",omitempty"` // an operator has removed Node
	Err            *base.Error    `msg:",omitempty"`
	Created        bool           `msg:",omitempty"`
	TS             base.Timestamp `msg:",omitempty"`
	Node           base.NodeID    `msg:",omitempty"`
	Export         *Export        `msg:",omitempty"`
	With           []Export       `msg:",omitempty"` // see [Claim]
	Snapshot       *Snapshot      `msg:",omitempty"`
	Schedule       *Schedule      `msg:",omitempty"`
	Key            *Key           `msg:",omitempty"`
	VerdictReplies []VerdictReply `msg:"Rulings,omitempty"`
	Claims         []Result       `msg:",omitempty"`
	Load           LoadID         `msg:",omitempty"`
	Range          *Range         `msg:",omitempty"` // of a part of a load
	Version        base.Version   `msg:",omitzero"`  // the cluster's
	// Loads and NewCluster answer a [BeginRestore].
	Loads      []HiddenTable `msg:",omitempty"`
	NewCluster bool          `msg:",omitempty"`
	// Early, in formats before 4, says that a table was not created, because a node may still take its name to mean a deleted one.
	Early bool `msg:",omitempty"`
	// Answering is only in the recorded results of disk format 3.
	Answering *Answering `msg:",omitempty"`
	// Altered answers an [AlterTable].
	Altered *Altered `msg:",omitempty" since:"5"`
	// Moved goes with an Err that a change of a source has caused, and that a new try may not meet.
	Moved bool `msg:",omitempty" since:"6"`
	// Start answers a [BeginRestore] without tables.
	Start *RestoreStart `msg:",omitempty" since:"7"`
}

// Altered is a table as a change of its columns left it.
type Altered struct {
	Definition schema.Definition
	ETag       ETag
}

func failure(code base.Code, format string, args ...any) Result {
	return Result{Err: base.Errorf(code, format, args...)}
}
