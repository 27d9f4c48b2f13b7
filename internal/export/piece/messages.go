package piece

import (
	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/format/digest"
	"github.com/quarrytide/tidemark/internal/format/patch"
	"github.com/quarrytide/tidemark/internal/format/schema"
)

//go:generate go tool msgp -file messages.go -o codec_gen.go -io=false -tests=false -unexported
//msgp:replace digest.Hash with:digestBytes
//msgp:shim Entitlement as:uint64 using:uint64/Entitlement
//msgp:vartuple Request Offer Change Result Contents Tally Tag Run Further PartRequest Encoded

// Entitlement is the earliest instant whose rows a client may be sent, besides those of its export.
// The zero value allows none, so that client is never sent patches.
type Entitlement base.Timestamp

// Covers reports whether the client may be sent rows of an instant.
func (e Entitlement) Covers(ts base.Timestamp) bool { return e != 0 && ts >= base.Timestamp(e) }

// Request asks a peer for a piece, or for the rest of one. The offer's index follows it.
type Request struct {
	TS       base.Timestamp
	Format   base.Format
	Span     base.Span
	Columns  bool
	Want     Tally
	Round    int         // how many attempts at the piece have failed
	Entitled Entitlement // the client's

	// Only a piece's home sets these fields, in a request to a replica.
	From   base.Key // where to begin
	Offer  Offer
	Stored bool  // the home wants the stored rows, to render them itself, unless the replica can answer with edits
	Done   Tally // of the rows before From

	// Divide says that the span is too long for a piece, and asks a replica for Runs in place of frames.
	Divide bool

	// Recipe asks a home for a piece of a measured export, or the home of a table's section for the recipe's stored rows in the span.
	Recipe  base.RecipeID
	Measure bool // the latter is asked for their runs instead

	// StandIn says that an export node asks a voter for stored rows, since no observer can give them.
	StandIn bool

	// Since asks a replica for the stored versions that only that earlier instant sees, or only TS. The span has Gain more rows at TS, and Want has the bytes of both.
	Since base.Timestamp
	Gain  int64

	Part PartRequest

	Rank uint8 // the asker's [wait.Rank]

	// Further has spans of later sections with the same home, which answers for as many of them as take little work.
	Further []base.Span

	// Revision is that of the columns by which Want was counted. Unconverted says that the instant has later ones.
	// A replica that is asked for stored rows then gives their tally by Revision.
	Revision    base.Revision
	Unconverted bool

	SortedBy string   `msg:"-"` // see [ID]
	Question [16]byte `msg:"-"` // likewise
}

// PartRequest asks for the request's span as a part, or for a chunk of that, unless it has no encoder.
type PartRequest struct {
	Encoder base.Encoder
	Totals  base.Totals
	IsFirst bool     // of its export
	SHA256  [32]byte // zero until it has been listed
	Chunk   int
}

// Encoded describes a part that has been made.
type Encoded struct {
	First, Last base.Key // of its rows
	Bytes       int64
	SHA256      [32]byte
}

// Unfinished reports whether there may be rows from r.From on. The keys after a piece's last row can be any number of ranges.
func (r Request) Unfinished() bool { return r.From < r.Span.End && r.Done.Rows < r.Want.Rows }

// MaxRowBytes is more than the piece's rows take as they are stored. At worst a float has nine bytes there, and two in CSV.
func (r Request) MaxRowBytes() int64 {
	if r.Unconverted {
		return 4 * schema.MaxRowBytes * (2*r.Want.Rows - r.Gain)
	}
	return 6 * r.Want.Size.Bytes
}

// Piece returns what the request is for.
func (r Request) Piece() ID {
	return ID{
		Format: r.Format, Span: r.Span, Columns: r.Columns, Revision: r.Revision, Recipe: r.Recipe, SortedBy: r.SortedBy,
		Encoder: r.Part.Encoder, Sum: [8]byte(r.Part.SHA256[:]), Chunk: r.Part.Chunk, Question: r.Question,
	}
}

// Offer describes a rendering of the same piece at another instant, which the asker has.
// The zero value offers nothing.
type Offer struct {
	TS        base.Timestamp
	Tally     Tally
	Room      int64 // if positive, it asks for a patch of at most so many bytes, rather than for blocks
	Index     patch.Shape
	IndexData []byte      `msg:"-"`
	Digest    digest.Hash `msg:"-"`
	List      bool        // the asker has not sent its index, and wants a list of the changes if that is quick to make

	// The replica fills in these fields.
	Written []base.Key `msg:"-"` // the keys that were written between the two instants
	Known   bool       `msg:"-"`
}

// Change is a row that may differ between the offered rendering and the instant that is asked for.
type Change struct {
	Key  []byte // in the form that the index uses
	Text []byte // empty if the instant has no such row
}

// Result answers a request. Some frames follow it, and then their index, or else stored rows.
type Result struct {
	Failure string   // if not empty, nothing follows
	End     base.Key // the answer has the rows up to here
	Tally   Tally    // of those rows, including any that it leaves to the offer
	Holds   Contents // of the frames

	FrameSize, IndexSize int64

	Edited bool         // the frames and the index build on the offer
	Edits  []patch.Edit // where the frames go among the offer's, unless they are a patch

	// These fields answer an offer that asks for a list. The result has edits instead
	// if nothing has changed, and is the zero result if the changes cannot be listed.
	Listed  bool
	Changes []Change // in key order

	// Stored says that stored rows follow in place of frames. End is then the only other field that is set.
	Stored  bool
	RowSize int64
	RowSum  uint32

	// Runs answer a request to divide. They are the rows, cut wherever [Parts] says, each with its first key and no end.
	Runs []base.Extent

	// Measured answers a request to measure, as far as End.
	Measured []Run

	Encoded Encoded // answers a request for a part

	Further []Further // for the first of the request's further spans
}

// Further answers for one more span, in full. Its stored rows follow those of the span before it.
type Further struct {
	RowSize  int
	Measured []Run
}

// Run is consecutive rows of a measured export.
type Run struct {
	Start  base.Key // the first row's
	Totals base.Totals
	Cut    bool // a piece may begin with it
}

// Contents says what some frames hold: plain text, or a stack of patches on another instant's.
type Contents struct {
	Shape  patch.Shape
	Oldest base.Timestamp // the earliest instant that they have rows of
	Digest digest.Hash    // of the piece that they stand for; its home sets this
	Tag    Tag            // its home sets this too
	// TextHash is that of the piece, or zero unless one node has made all of its text at once.
	TextHash digest.Hash
}

// Tag tells one run of frames from another of the same piece, so that a client can go on from any byte of it.
type Tag struct {
	Bytes int64
	Sum   uint32
}

// digestBytes is how a message holds a digest.
type digestBytes [16]byte

// PlainContents describes frames that hold so much text of one instant.
func PlainContents(ts base.Timestamp, bytes int64) Contents {
	return Contents{Shape: patch.Shape{Base: bytes, Total: bytes}, Oldest: ts}
}

// Suit reports whether a client may be sent the frames. They must be unpatched, or hold only instants that the client is entitled to.
func (c Contents) Suit(client Entitlement) bool { return !c.Shape.Patched() || client.Covers(c.Oldest) }

// Tally is the totals of some rows in one format.
type Tally struct {
	Rows int64
	Size base.Size
}

// Add counts more rows.
func (t *Tally) Add(o Tally) {
	t.Rows += o.Rows
	t.Size.Bytes += o.Size.Bytes
	t.Size.Checksum += o.Size.Checksum
}

// Rest returns the keys that a replica is asked for.
func (r Request) Rest() base.Span { return base.Span{Start: r.From, End: r.Span.End} }

// Size is about how many bytes a change takes in a message.
func (c Change) Size() int64 { return int64(len(c.Key) + len(c.Text) + 12) }

// TextBytes returns the length of some runs as NDJSON.
func TextBytes(runs []Run) (bytes int64) {
	for _, run := range runs {
		bytes += run.Totals.In[base.NDJSON].Bytes
	}
	return bytes
}
