package export

import "github.com/quarrytide/tidemark/internal/base"

//go:generate go tool msgp -file messages.go -o codec_gen.go -io=false -tests=false -unexported
//msgp:vartuple request result tally offer mark

// request asks a peer for the rows of a span.
type request struct {
	TS     base.Timestamp
	Format base.Format
	Span   base.Span
	Want   tally // of the whole piece, of which Span may be the rest
	Round  int   // how many attempts at the piece have failed
	Offer  offer // only with a whole piece
}

func (r request) piece() pieceID { return pieceID{r.Format, r.Span} }

// offer describes a rendering of the same piece at another instant, which the asker has.
// The zero value offers nothing.
type offer struct {
	TS     base.Timestamp
	Blocks []mark
}

// mark describes a block. It stands for the keys from Start up to the next block's.
type mark struct {
	Start base.Key
	Rows  int64
}

// result describes the frames that answer a request.
type result struct {
	End       base.Key // they hold the rows up to here
	Tally     tally
	FrameSize int64  // their length
	Failure   string // if not empty, there are no frames
	Unchanged []bool // for each block of the offer, whether it was left out; empty if the offer was of no use
}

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
