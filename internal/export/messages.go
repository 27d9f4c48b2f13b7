package export

import (
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/schema"
)

//go:generate go tool msgp -file messages.go -o codec_gen.go -io=false -tests=false -unexported
//msgp:vartuple request result tally offer mark stretch job renderJob Checkpoint sendJob progress sendResult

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

	// Only the worker sets these.
	NotHere  bool  // the failure is that the checkpoint lacks the instant
	Surveyed int64 // bytes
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

// stretch is the bytes from Start up to End.
type stretch struct{ Start, End int64 }

func (s stretch) len() int64 { return s.End - s.Start }

// job is what a node asks of its worker: one of two things.
type job struct {
	Render *renderJob // answered as a peer would
	Send   *sendJob   // answered with a sendResult
}

type renderJob struct {
	Checkpoint Checkpoint
	Table      schema.Definition
	Request    request
}

// Checkpoint says where the worker finds a replica.
type Checkpoint struct {
	Dir   string
	Range base.RangeID
}

// sendJob has part of a cached piece written to the socket that comes with it.
type sendJob struct {
	Party    string
	Path     string
	Layout   []stretch
	From     progress
	End      int64         // the offset at which to stop, unless the piece ends first
	Budget   int64         // bytes on the wire after which to stop
	Spread   time.Duration // over which to send that many
	Compress bool
	Chunked  bool // the response has HTTP's chunked encoding
}

// progress is how far a cached piece has been sent.
type progress struct {
	Offset int64 // of the next byte to send
	At     int64 // of the first byte of a frame that is not past that one
	Skip   int64 // where that frame lies in the rendering
}

type sendResult struct {
	Reached  progress
	Wire     int64 // bytes, without the chunks' framing
	Unpacked int64
	Failure  string
	Torn     bool   // a write failed, so the socket may have had part of one
	Rest     []byte // what the socket had no room for of the last slice, framing included; the other fields count it as sent
}
