package export

import "github.com/quarrytide/tidemark/internal/base"

//go:generate go tool msgp -file messages.go -o codec_gen.go -io=false -tests=false -unexported
//msgp:vartuple request result tally

// request asks a peer for the rows of a span.
type request struct {
	TS     base.Timestamp
	Format base.Format
	Span   base.Span
	Want   tally // of the whole piece, of which Span may be the rest
	Round  int   // how many attempts at the piece have failed
}

func (r request) piece() pieceID {
	return pieceID{fileID{instant{r.TS, r.Span.Start.Table()}, r.Format}, r.Span.Start}
}

// result describes the frames that answer a request.
type result struct {
	End       base.Key // they hold the rows up to here
	Tally     tally
	FrameSize int64  // their length
	Failure   string // if not empty, there are no frames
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
