package recovery

import (
	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/storage/ranges"
)

//go:generate go tool msgp -file protocol.go -o codec_gen.go -io=false -tests=false

// Replica is what a node has of a range, as a member or an observer, as it would be once it had applied all of its log.
type Replica struct {
	Node       base.NodeID
	Descriptor base.Descriptor // from before the entries that it has yet to apply
	// Term and Index are of its last entry. If it is Stuck, a bad block keeps it from applying the next.
	Term, Index uint64
	Stuck       bool
	Observer    bool
	Damaged     bool        // its store has a bad block somewhere
	Doubtful    []base.Span // where that taints rows
	// Stateless says that it is only rows, whose replica's state was in a bad block. Its descriptor has nothing but a span, all of which is tainted.
	Stateless bool
	// States has its own state, and those of the ranges that its log splits off. It is sent only to a founder.
	States [][]byte `msg:",omitempty"`

	Knows       []ranges.Knowledge   `msg:",omitempty" since:"5"` // one for each of its states
	Unconfirmed []ranges.Unconfirmed `msg:",omitempty" since:"5"`
	// A stateless replica has the Logs of all the ranges whose states its node has lost. The map gives its keys to the range Of.
	Logs []Log        `msg:",omitempty" since:"5"`
	Of   base.RangeID `msg:",omitempty" since:"5"`

	locked []string `msg:"-"` // the rows to which its States have prepared writes, in order
}

// Log says which entries a node has of a range.
type Log struct {
	Range base.RangeID
	Marks []Entry // as in [Page]
}

// Question is for a node. One of Examine, Read and Found is set.
type Question struct {
	// For, unless it is zero, is the range that is being rebuilt. The node answers only once it has stopped all that this replaces.
	For base.RangeID

	Examine []base.Span `msg:",omitempty"` // asks for the replicas that have some of these keys
	Read    *Read       `msg:",omitempty"`
	Found   bool        `msg:",omitempty"` // has the node make that range's first replica

	// Terms goes with Examine, if there is no recovery yet to have them.
	Terms []meta.RangeTerms `msg:",omitempty" since:"5"`
	// Ranges goes with Terms, and has the id that the map gives each span.
	Ranges []base.RangeID `msg:",omitempty" since:"5"`
	// Owed goes with Found; see [meta.Account].
	Owed []ranges.Verdict `msg:",omitempty" since:"5"`
	// Release is the latest version that the asker knows. It is set at any version, and earlier releases ignore it.
	Release base.Version `msg:",omitzero" since:"6"`
}

// Read asks for the first records of an interval of a replica, which must not have changed.
type Read struct {
	Range       base.RangeID // zero for a stateless replica
	Term, Index uint64
	Start, End  string
}

// Answer answers a [Question].
type Answer struct {
	Replicas []Replica  `msg:"Copies,omitempty"`
	Page     Page       `msg:",omitempty"`
	Loss     *meta.Loss `msg:",omitempty"` // nil if the range had been founded before
	// Release answers that of the [Question]. If the two differ, nothing else is set.
	Release base.Version `msg:",omitzero" since:"6"`
}

// Page is some records in key order.
type Page struct {
	Keys   []string
	Values [][]byte
	Next   string // the key at which to go on
	// Shadowed has, in order, those of the keys whose records a bad block may have replaced.
	Shadowed []string `msg:",omitempty" since:"5"`
	// Checked says that the page has rows, and names all that are tainted.
	Checked bool `msg:",omitempty" since:"5"`
	// Hidden has the intervals in which a bad block may have had other rows. Deleted has, in order, the keys there that are known to have none.
	Hidden  []Interval `msg:",omitempty" since:"5"`
	Deleted []string   `msg:",omitempty" since:"5"`
	// Unsure is in key order, and overrides the other fields.
	Unsure []Unsure `msg:",omitempty" since:"5"`
	// Log has the entry after which the replica's log begins, and then the last entry of each term. No entry there names a row that is tainted, but for the Unsure.
	Log []Entry `msg:",omitempty" since:"5"`
}

// Entry names one of a log.
type Entry struct{ Term, Index uint64 }

// Interval is the records from Start, and before End.
type Interval struct{ Start, End string }

// Unsure is a row of which a replica cannot tell what its log has made.
type Unsure struct {
	Key      string
	Versions [][]byte // that it may have
	Index    uint64   // of the last entry that asks to write it, or zero
	// Latest, from a stateless replica, is a record without a row. No version that its log may have written is later.
	Latest []byte
	// Range, from a stateless replica, is the one in whose log Index lies. It is zero if several logs ask to write the row.
	Range base.RangeID
}

// Report says what has been recovered of a table, and what a recovery would do now.
type Report struct {
	Begun []meta.Recovery
	Lost  []meta.Recovery
	// Plan names what would be lost, so that an operator can agree to just that. It is empty if no range is lost.
	Plan string
	// These would end, since their instants need the lost ranges.
	Exports   []meta.ExportID
	Snapshots []string
	// Accounts has one for each of Begun, and then for each of Lost.
	Accounts []meta.Account `msg:",omitempty" since:"5"`
}

// GroupQuestion is for a member while the meta group is lost. It asks for its [Testimony], or else has it found the group again.
type GroupQuestion struct {
	Token   string // of the store that it is meant for
	Refound bool
	Plan    string // to which the operator has agreed. Without it, nothing is changed.
	// Release is as in [Question]. Only a node of the same release reads Ends, or gives Loads.
	Release base.Version     `msg:",omitzero" since:"6"`
	Ends    []meta.StatedEnd `msg:",omitempty" since:"6"`
}

// GroupAnswer answers a [GroupQuestion].
type GroupAnswer struct {
	Err       *base.Error
	Testimony *Testimony
	Report    GroupReport
	Release   base.Version `msg:",omitzero" since:"6"`
}

// Testimony is one member's part of the [meta.Evidence].
type Testimony struct {
	Self     meta.Node
	Members  []meta.Node
	LastNode base.NodeID
	GivenUp  []base.NodeID
	// Meta is its replica of the meta group, or the zero value. That is Stuck unless all of it can be read.
	Meta     Replica
	Catalogs []meta.Catalog
	Replicas []meta.Sighting
	// Term is the latest of the meta group's in which one of the catalogs was current.
	Term uint64
	Now  base.Time // the cluster's, as the node was last told
}

// GroupReport says what a recovery of the meta group does. It is empty if the group is not lost.
type GroupReport struct {
	Plan   string
	Done   bool
	Source base.NodeID
	Gone   []base.NodeID
	// Keys and Tables are all that there will be.
	Keys    []meta.Key
	Tables  []string
	Fates   []meta.TableFate
	InDoubt []InDoubt
	// These end.
	Exports   []meta.ExportID
	Snapshots []string
	// Loads each need an end before the plan is carried out. Until then the rest counts them as unfinished.
	Loads []meta.OpenLoad `msg:",omitempty" since:"6"`
}

// InDoubt is the part of a transaction that one range has prepared, with its first and last key as JSON.
type InDoubt struct {
	Txn         ranges.TxnID
	Table       string
	First, Last []byte
}
