package meta

import (
	"time"

	"github.com/quarrytide/tidemark/internal/base"
)

// Usage is what the meta leader has gathered from the nodes' last reports.
type Usage struct {
	ClusterVersion      base.Version
	Now                 base.Time
	Walls               WallClocks
	Nodes               []NodeUsage
	Exports             []ExportUsage // the active ones
	Ranges              int
	UnderReplicated     int // the meta group included
	MetaUnderReplicated bool
	Outages             []Outage
	Repair              Backlog
	Pins                int
	HistoryBytes        int64
	CacheBytes          int64
	// These name, in order, the tables that serve in part, and need a recovery: for rows that no voter can read, or for a lost range of a table that they have replaced.
	LostRows     []string `msg:",omitempty" since:"5"`
	LostOutcomes []string `msg:",omitempty" since:"5"`

	Sources []SourceReport `msg:",omitempty" since:"6"`
}

// Backlog is what repair has yet to copy.
type Backlog struct {
	Replicas int
	Bytes    int64 // of their rows, as NDJSON
	Rate     int64 // at which those have lately been copied, a second
}

// SecondsLeft is zero if there is no backlog, or no progress.
func (b Backlog) SecondsLeft() float64 {
	if b.Rate == 0 {
		return 0
	}
	return float64(b.Bytes) / float64(b.Rate)
}

// Outage counts some ranges of one table that cannot serve.
type Outage struct {
	Table      string // empty for the meta group
	Ranges     int
	WaitingFor []base.NodeID // their voters that are down, in order
	// These say which words of an operator would end the outage without those nodes.
	Vouch, GiveUp bool
	WentBack      []base.NodeID `msg:",omitempty"` // voters whose disks have gone back together, in order
	LostState     []base.NodeID `msg:",omitempty"` // voters that have lost their saved states, in order, if they leave no majority
}

// Unavailable returns how many ranges cannot serve, the meta group included.
func (u *Usage) Unavailable() (ranges int) {
	for _, o := range u.Outages {
		ranges += o.Ranges
	}
	return ranges
}

// NodeState says whether a node is working.
type NodeState string

// The states of a node.
const (
	Up       NodeState = "up"
	Down     NodeState = "down"
	Draining NodeState = "draining"
)

// NodeUsage describes one node.
type NodeUsage struct {
	ID           base.NodeID
	URL          string
	PublicURL    string
	Role         NodeRole
	Zone         string
	State        NodeState
	Replicas     int
	Leaders      int
	Oracle       bool // it leads the meta group
	Yield        Yield
	CordonLeft   time.Duration
	RangesBehind int // in which it has much to catch up on
	Load         Load
}

// Load is what a node says of itself in each heartbeat.
type Load struct {
	HistoryBytes       int64
	CacheBytes         int64
	DiskBytes          int64
	DiskFree           int64
	DiskFilling        int64         // bytes a second that go into the store, before compression
	Started            int64         // when the process started, in Unix microseconds by its own clock
	CPU                time.Duration // used since then
	ReadP99            time.Duration // of point reads, over the last few seconds
	BaselineP99        time.Duration // the same, when no export was running
	ExportRate         int64         // wire bytes a second
	Crowded            bool          // live traffic leaves no room for exports
	Saturated          bool          // exports are using all that the node can give them
	DiskBound          bool          // its disk holds them back: it is slow, or has no room for the cache
	Damaged            bool          `msg:",omitempty"` // a part of its store cannot be read
	Stopping           bool          `msg:",omitempty"` // it has been told to stop
	WentBack           bool          `msg:",omitempty"` // another node has seen writes of its log that it lacked at its start
	Waiting            string        `msg:",omitempty"` // why it answers, but does not act as a member
	Replicas           int           // on the node, observers included
	Budget             Budget
	Version            base.Version // at which it runs
	Release            base.Version // the last that it knows
	Secrets            SecretIDs
	SyncP99            time.Duration // of its last writes to its log
	ObserverLag        time.Duration // of an export node
	CertificateExpires int64         // in Unix seconds; zero without TLS
	// Stall and Sync are as in the governor's report. Stall is zero if the node's own work fills its cores.
	Stall, Sync time.Duration
	// Link is its least round trip to any peer, lately.
	Link time.Duration `msg:",omitempty" since:"5"`
	// DiskReturning is the room that the store is about to give back. It is measured only on a disk so full that pins may end.
	DiskReturning int64
	// DiskOwed is the room that writes which have been accepted have yet to take. It is measured only on a disk that is short.
	DiskOwed int64 `msg:",omitempty"`
	// Stateless has the ranges whose saved state it has lost to a bad block, and cannot get from a peer.
	Stateless []base.RangeID `msg:",omitempty"`
	// Unmended has the ranges of which it has rows in bad blocks, and has failed to get those from its peers.
	Unmended []base.RangeID `msg:",omitempty" since:"5"`
	// Stolen is as in the governor's report. It is zero where Stall is.
	Stolen float64 `msg:",omitempty" since:"6"`
}

// SecretIDs name the secret that a node uses, and any other that it accepts.
type SecretIDs struct{ Own, Other string }

// Budget is a node's disk for exports, and the bytes of files that count against it.
type Budget struct {
	Limit   int64
	Used    int64 // by history, released or not, and by the cache
	History int64 // the old versions that instants still need, including those about to be flushed
}

// History may take only part of a budget, since the rest must hold what is released
// but not yet compacted, and what is written while an instant is being ended.
const fullPercent, mostPercent = 85, 92

// Full reports whether there is no room for another instant.
func (b Budget) Full() bool { return b.History > b.Limit/100*fullPercent }

// Excess returns how much history must go, if that is positive.
func (b Budget) Excess() int64 { return b.History - b.Limit/100*mostPercent }

// Fullness returns how far history has come towards an excess, which begins at 1.
func (b Budget) Fullness() float64 {
	if b.Limit == 0 {
		return 0
	}
	return float64(b.History) / float64(b.Limit) * 100 / mostPercent
}

// AllPrepared is the whole of the work of preparing an export. Each step must show, since clients give up on one that makes no progress.
const AllPrepared = 1_000_000

// ExportUsage describes one active export.
type ExportUsage struct {
	ID         ExportID
	HeldBytes  int64
	SentBytes  int64 // uncompressed, repeats included
	Rate       int64 // of SentBytes, a second
	MinuteRate int64 // the same over the last minute, since a slow partner takes its bytes in bursts
	LimitedBy  Bottleneck
	Prepared   int // out of [AllPrepared], while it is preparing
}

// Bottleneck is what holds an export back. It is empty for one that is not being downloaded.
type Bottleneck string

// The bottlenecks.
const (
	// Link means that the client takes the bytes more slowly than the nodes have them ready.
	Link Bottleneck = "link"
	// Cluster means that the client is mostly waiting for a node.
	Cluster Bottleneck = "cluster"
	// Disk is the same, where disks are known to be the cause.
	Disk Bottleneck = "disk"
)

// Activity says that a client asked for or took bytes of an export, or is waiting for the server.
type Activity struct {
	Export    ExportID
	SentBytes int64         // since the last report
	Stalled   time.Duration // likewise: how long it had requests on the node, and none was writing to its client
	// Prepared, unless it is zero, says nothing of a client. It is how much of the export the node has measured, out of [AllPrepared].
	Prepared int `msg:",omitempty"`
}

// SentBytes returns how much of the export has been sent. A change of meta leader loses the last moments' count, so it may have been less than the client has confirmed.
func (e *Export) SentBytes(u ExportUsage) int64 { return max(u.SentBytes, e.Confirmed, e.Sent) }
