package control

import (
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/cluster/recovery"
	"github.com/quarrytide/tidemark/internal/storage/ranges"
)

//go:generate go tool msgp -file protocol.go -o codec_gen.go -io=false -tests=false
//msgp:vartuple Led Held Mark Silence TableName Kept

// Request is a question for the meta leader. Exactly one field is set. All are safe to repeat.
type Request struct {
	Timestamps int                 `msg:",omitempty"`
	Heartbeat  *Heartbeat          `msg:",omitempty"`
	Command    *meta.Command       `msg:",omitempty"`
	Claim      *meta.Claim         `msg:",omitempty"`
	Exports    []meta.ExportID     `msg:",omitempty"`
	Sections   *SectionsOf         `msg:",omitempty"`
	Parts      *meta.PartsQuery    `msg:",omitempty"`
	Deliveries *meta.DeliveryQuery `msg:",omitempty"`
	Usage      bool                `msg:",omitempty"`
	UsageOf    []meta.ExportID     `msg:",omitempty"`
	Retire     *Retirement         `msg:",omitempty"`
	Recover    *Recover            `msg:",omitempty"`
	// Each of VerdictRequests gets a reply, and an Inquiry gets findings. Finished is as in [meta.VerdictBatch].
	VerdictRequests []meta.VerdictRequest `msg:"Pleas,omitempty"`
	Inquiry         []ranges.TxnID        `msg:",omitempty"`
	Finished        []ranges.TxnID        `msg:",omitempty"`
	// Revocations asks for nothing but [Response.Revoked].
	Revocations bool `msg:",omitempty"`
	// Member is a token. It is refused with [base.NotFound] if its store has been given up, and with [base.Forbidden] if that was never a member.
	Member string `msg:",omitempty"`
	// Spare is refused unless every range has a working majority without this node. Zero is a node whose id is unknown, and which may have held any range.
	Spare *base.NodeID `msg:",omitempty"`
	// Belated goes with [meta.Command.GiveUp], if the word was given while the meta group was down, and the node was not running then.
	Belated bool `msg:",omitempty"`
	// Without asks for nothing but the outages in [Response.Usage], as they would be if these nodes stopped.
	Without []base.NodeID `msg:",omitempty"`
	// Balance is answered once the planner has nothing left to move, or has had long enough.
	Balance bool `msg:",omitempty"`
	// DropsAt asks for the drops of columns up to a pinned instant.
	DropsAt *base.Timestamp `msg:",omitempty" since:"5"`
	// Polled is those of Exports about which the node asks only to tell their state.
	Polled []meta.ExportID `msg:",omitempty" since:"5"`
	// SettingsAt asks for the settings of the instant of a backup's round.
	SettingsAt *base.Timestamp `msg:",omitempty" since:"6"`
	// Sources asks where some sources stand. A [meta.Step] is answered likewise.
	Sources *meta.SourceQuery `msg:",omitempty" since:"6"`
}

// SectionsOf asks for a page of the sections of one table at one pin, or for those of a recipe's measurement there.
type SectionsOf struct {
	TS     base.Timestamp
	Table  base.TableID
	Recipe base.RecipeID `msg:",omitempty"`
	Skip   int           // how many earlier pages had
}

// Recover asks which ranges of a table are lost. With a plan, it has them recovered if that still says so.
type Recover struct {
	Table base.TableID
	Plan  string
}

// Retirement asks the cluster to give up a store that is damaged or old. The result names the store's node.
type Retirement struct {
	// Node and Token are empty if the store no longer says, for whichever member is at Addr.
	Node    base.NodeID
	Token   string
	Addr    string
	Running bool // the asker goes on acting as that node meanwhile
	// Readable says that only some blocks of the store are bad, so that it may have a record that no other has.
	Readable bool `msg:",omitempty"`
}

// Response answers a [Request].
type Response struct {
	// Elsewhere says that the node is not the leader. Leader is then the node's guess at who is.
	Elsewhere bool   `msg:",omitempty"`
	Leader    string `msg:",omitempty"`
	// Begun goes with Elsewhere if the node led when the request came, and so may have carried it out.
	Begun bool `msg:",omitempty"`
	// Repeated is set by the client, if an earlier try of a change may have been carried out, or may yet be.
	Repeated bool `msg:"-"`

	// Revoked is a version of the catalog that lacks every key and table that was deleted before the request came.
	Revoked meta.CatalogVersion `msg:",omitempty"`
	// Logged is a time that the cluster had reached before the request came. It is seldom a second old.
	Logged base.Time `msg:",omitempty"`
	// WaitingFor, unless it is nil, says that the command is pending until these nodes hear of it.
	WaitingFor []base.NodeID `msg:",omitempty"`
	// Exports has nil for each export that was asked for and never existed.
	Exports []*FoundExport `msg:",omitempty"`

	Result     meta.Result
	Briefing   *Briefing           `msg:",omitempty"`
	Sections   meta.Sections       `msg:",omitempty"`
	Parts      meta.Parts          `msg:",omitempty"`
	Deliveries *meta.DeliveryPage  `msg:",omitempty"`
	Usage      *meta.Usage         `msg:",omitempty"`
	Findings   *ranges.Findings    `msg:",omitempty"`
	Recovery   *recovery.Report    `msg:",omitempty"`
	Drops      *meta.Drops         `msg:",omitempty" since:"5"`
	Settings   *meta.Settings      `msg:",omitempty" since:"6"`
	Sources    []meta.SourceReport `msg:",omitempty" since:"6"`
}

// Heartbeat is what a node tells the meta leader, a few times a second.
type Heartbeat struct {
	Cluster string
	Node    base.NodeID
	Token   string    // since a cluster that is rolled back gives its ids out again
	Seq     uint64    // of its log
	MadeUp  uint64    // the Seq below which nothing that its log has forgotten matters any more
	Clock   Reckoning // carries the cluster's time over a failover
	Wall    time.Time // its time of day, for schedules and for leases after an outage
	Refuses bool      // its view is out of date, so it answers users with 503
	// Timers is empty if the last heartbeat was answered, and the node's [meta.Timers] agreed with the answer.
	Timers meta.Remainders `msg:",omitempty"`

	// These are the versions of the catalog and the range map that the node has.
	Catalog meta.CatalogVersion
	Map     meta.MapVersion
	Edition EditionID `msg:",omitempty"` // of the catalog in its [Assembly]
	Parts   []PartID  `msg:",omitempty"` // those that it has of a large catalog
	Outages uint64    `msg:",omitempty"` // the hash of its [OutageList]

	Unconfirmed []base.RangeID   `msg:",omitempty"` // its replicas that do not count yet
	Confirmed   []base.RangeID   `msg:",omitempty"` // the others: all while its catalog has a pending revocation, and otherwise those of pairs
	Deleted     []base.Expulsion `msg:",omitempty"` // those of its expelled replicas that it no longer has

	Load      meta.Load
	Survey    *Survey    `msg:",omitempty"`     // only in some heartbeats
	Footprint *Footprint `msg:"Seat,omitempty"` // a storage node sends it only while it has live traffic
	Activity  []meta.Activity
	// News has a page of the ranges that the node leads, and that differ from the map as it was last briefed.
	News []meta.Range `msg:",omitempty"`
}

// Footprint is what a node uses of its machine, in the form in which it is sent.
type Footprint struct {
	Machine string
	Disk    uint64
	Cores   []byte
}

// Reckoning is a node's own idea of the cluster's time.
type Reckoning struct {
	Time   base.Time // zero if it has none
	Losses uint32    // the [meta.Catalog.Losses] when it was last told the time
	// Running says that this process was told the time. Otherwise its machine has counted on from an earlier one.
	Running bool
}

// Survey describes the ranges that a node leads.
type Survey struct {
	// Ranges stays on the node, since their keys can be long. The leader is sent only [Heartbeat.News].
	Ranges []meta.Range `msg:"-"`

	Led  []Led
	Held []Held
	// Evict has the pins that must end because this node's disk is nearly full.
	Evict []base.Timestamp
	// OverBudget has the pins that must end for the node's history to fit its [meta.Budget].
	OverBudget []base.Timestamp
}

// Led is a leader's report of its range.
type Led struct {
	Range    base.RangeID
	Table    base.TableID // zero for the meta group
	Term     uint64
	CaughtUp int           // voters
	Load     int64         // requests a second
	Bytes    int64         // of its rows, as NDJSON
	Behind   []base.NodeID // with a voter that has yet to get or apply much of the log
	Ready    []base.NodeID // with a demoted replica that has caught up
	Vacant   bool          `msg:",omitempty" since:"6"` // it holds nothing, and may be retired
}

// Held is the history that one export needs in the ranges that a node leads.
type Held struct {
	Export meta.ExportID
	Bytes  int64
}

// Briefing answers a heartbeat.
type Briefing struct {
	// Stranger says that the node is no longer a member, and Removed that an operator wanted it so. Nothing else is set.
	Stranger bool
	Removed  bool
	// Clock is zero until a new leader has worked out the time.
	Clock  base.Time
	Losses uint32          // goes with Clock
	Walls  meta.WallClocks // likewise
	// None of these is set if the node has the latest catalog. Edits or an Outline may stand in for the Catalog, and Progress applies after any.
	Catalog  *meta.Catalog
	Edits    *Edits
	Outline  *Outline
	Edition  EditionID
	Progress *meta.Progress

	Map      meta.MapVersion
	More     bool         // the map has later versions, which did not fit
	Ranges   []meta.Range // the meta group, and the entries that are news to the node
	Down     []base.NodeID
	Silences []Silence     `msg:",omitempty"` // of those that are down
	Full     []base.NodeID // too short of disk to take writes
	Outages  *OutageList   `msg:",omitempty"` // unless the node has it
	Marks    []Mark
	// Shared is the governor.Sharing of an export node.
	Shared uint32 `msg:",omitempty"`
	// Yielding has the exports that give way to others, since not all can finish within their leases.
	Yielding []meta.ExportID `msg:",omitempty" since:"5"`
}

// OutageList has the ranges that cannot serve.
type OutageList struct {
	Hash   uint64 // zero if there are none
	Ranges []base.RangeID
}

// PartID is the hash of a part of an encoded catalog.
type PartID [16]byte

// EditionID names one state of the catalog. It is random, since versions can come again after the meta group has been rolled back.
type EditionID uint64

// Edits describe a catalog by the edition that a heartbeat named.
type Edits struct {
	Rest *meta.Catalog // without exports and keys
	// The other records fill the gaps between those that are kept.
	KeptExports, KeptKeys []Kept
	Exports               []meta.Export
	Keys                  []meta.Key
}

// Kept is a run of records that have not changed, with its place in the earlier list and in the later.
type Kept struct{ From, To, Count int }

// Outline describes a catalog that is too large for one briefing. See [Assembly].
type Outline struct {
	Parts []PartID // all, in order
	Texts [][]byte // of some that the node lacks
}

// Silence is how long meta leaders have listened for a node in vain.
type Silence struct {
	Node base.NodeID
	For  time.Duration
}

// Mark is the highest sequence number that a node's log is known to have reached.
type Mark struct {
	Node   base.NodeID
	Seq    uint64
	Run    uint64 // in which it did
	MadeUp uint64 // from its last [Heartbeat]
}

// Order is what a node asks of a member on an operator's behalf. It needs no meta group.
type Order struct {
	Token    string // of the store that it is meant for
	Describe bool   `msg:",omitempty"` // the report should have everything
	// Vouch is the operator's word for the disk of the process that has this [meta.Load.Started]. Any other ignores it.
	Vouch  int64       `msg:",omitempty"`
	GiveUp base.NodeID `msg:",omitempty"` // that node will never run again
}

// Report answers an [Order]. Unless that asked for everything, it says only when the member started.
type Report struct {
	Load        meta.Load
	Replicas    []meta.Range // as the member itself knows them, each with its whole table's span
	Unconfirmed []base.RangeID
	Tables      []TableName // if it has a replica of the meta group
}

// TableName names a table.
type TableName struct {
	ID   base.TableID
	Name string
}

// FoundExport is an export as the leader has it.
type FoundExport struct {
	Export meta.Export
	Lapsed bool // its lease may have run out
}
