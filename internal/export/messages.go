package export

import (
	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/digest"
	"github.com/quarrytide/tidemark/internal/patch"
)

//go:generate go tool msgp -file messages.go -o codec_gen.go -io=false -tests=false -unexported
//msgp:shim entitlement as:uint64 using:uint64/entitlement
//msgp:replace digest.Hash with:digestBytes
//msgp:vartuple request offer change result contents tally

// request asks a peer for a piece, or for the rest of one. The offer's index follows it.
type request struct {
	TS       base.Timestamp
	Format   base.Format
	Span     base.Span
	Want     tally
	Round    int         // how many attempts at the piece have failed
	Entitled entitlement // the client's

	// Only a home sets these, for a replica.
	From  base.Key // where to begin
	Offer offer
}

func (r request) piece() pieceID { return pieceID{r.Format, r.Span} }

// offer describes a rendering of the same piece at another instant, which the asker has.
// The zero value offers nothing.
type offer struct {
	TS     base.Timestamp
	Tally  tally
	Room   int64 // if positive, it asks for a patch of at most so many bytes, rather than for blocks
	Index  patch.Shape
	index  []byte      `msg:"-"`
	digest digest.Hash `msg:"-"`
	List   bool        // the index stays behind, and the changes are to be listed if that is quick

	// The replica adds these.
	Written []base.Key `msg:"-"` // between the two instants
	Known   bool       `msg:"-"`
}

// change is a row that may differ between the offered rendering and the instant that is asked for.
type change struct {
	Key  []byte // as the index has it
	Text []byte // empty if the instant has no such row
}

// result answers a request. Some frames follow it, and then their index.
type result struct {
	Failure string   // if not empty, nothing follows
	End     base.Key // the answer has the rows up to here
	Tally   tally    // of those rows, including any that it leaves to the offer
	Holds   contents // of the frames

	FrameSize, IndexSize int64

	Edited bool         // the frames and the index build on the offer
	Edits  []patch.Edit // where the frames go among the offer's, unless they are a patch

	// An offer that asks for a list gets this, or edits if nothing has changed, or else the zero result.
	Listed  bool
	Changes []change // in key order
}

// contents says what some frames hold: plain text, or a stack of patches on another instant's.
type contents struct {
	Shape  patch.Shape
	Oldest base.Timestamp // the earliest instant that they have rows of
	Digest digest.Hash    // of the piece that they stand for; its home sets this
}

// digestBytes is how a message holds a digest.
type digestBytes [16]byte

func plainContents(ts base.Timestamp, bytes int64) contents {
	return contents{Shape: patch.Shape{Base: bytes, Total: bytes}, Oldest: ts}
}

// suit reports whether the frames may be sent for the instant that they stand for.
func (c contents) suit(client entitlement) bool { return !c.Shape.Patched() || client.covers(c.Oldest) }

// tally is the totals of some rows in one format.
type tally struct {
	Rows int64
	Size base.Size
}

func (t *tally) add(o tally) {
	t.Rows += o.Rows
	t.Size.Bytes += o.Size.Bytes
	t.Size.Checksum += o.Size.Checksum
}
