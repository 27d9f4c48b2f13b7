package render

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"sync"

	"github.com/klauspost/compress/zstd"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/export/pace"
	"github.com/quarrytide/tidemark/internal/export/piece"
	"github.com/quarrytide/tidemark/internal/format/parquetfile"
	"github.com/quarrytide/tidemark/internal/format/schema"
)

// ErrOtherBytes means that this node cannot make the bytes that a part is known by, although it has the right rows.
var ErrOtherBytes = errors.New("this node's encoder does not make the part's bytes")

// partWriter turns rows into the bytes of one part.
type partWriter interface {
	Add(schema.Row) error
	Finish() ([]byte, error)
}

var (
	spareParquetWriters = sync.Pool{New: func() any { return new(parquetfile.PartWriter) }}
	spareZstdWriters    = sync.Pool{New: func() any { return new(zstdWriter) }}
)

// Encode appends to b the frames of the part that a request asks for, and describes it. rows yields the part's rows, and fails unless they match their totals.
func (n *Renderer) Encode(
	ctx context.Context, table *schema.Table, req piece.Request, rows func(yield func(schema.Row) error) error, b *piece.Buffer,
) (made piece.Encoded, err error) {
	var w partWriter
	switch req.Part.Encoder {
	case base.Parquet:
		parquet := spareParquetWriters.Get().(*parquetfile.PartWriter)
		defer spareParquetWriters.Put(parquet)
		w, err = parquet, parquet.Begin(parquetfile.PartSpec{Table: table, Totals: req.Part.Totals, Labels: labelsOf(table, req.TS), GiveWay: n.pacer.GiveWay})
	case base.Zstd:
		text := spareZstdWriters.Get().(*zstdWriter)
		defer spareZstdWriters.Put(text)
		w, err = text, text.begin(table, req.Format, req.Part.IsFirst)
	default:
		err = ErrOtherBytes
	}
	if err != nil {
		return made, err
	}
	left, encoding := req.Want.Rows, n.pacer.NewMeter(pace.Encoding)
	keyOf := func(row schema.Row) base.Key { return base.RowKey(req.Span.Start.Table(), table.AppendKey(nil, row)) }
	err = rows(func(row schema.Row) error {
		if left == req.Want.Rows {
			made.First = keyOf(row)
		}
		left--
		if left == 0 {
			made.Last = keyOf(row)
		} else if left < 0 {
			return errSurplus
		}
		if err := w.Add(row); err != nil {
			return err
		}
		return encoding.Add(ctx, len(row))
	})
	if err != nil {
		return made, err
	}
	part, err := w.Finish()
	if err != nil {
		return made, err
	}
	hash := sha256.New()
	b.Frames = b.Frames.AppendPart(part, func(slice []byte) {
		hash.Write(slice)
		n.pacer.GiveWay()
	})
	made.Bytes, made.SHA256 = int64(len(part)), [sha256.Size]byte(hash.Sum(nil))
	n.metrics.Parts.Inc()
	return made, encoding.Finish(ctx)
}

// labelsOf returns what a Parquet part's footer says besides its columns. It is the same for every export of the instant.
func labelsOf(table *schema.Table, ts base.Timestamp) map[string]string {
	key, _ := json.Marshal(table.Definition().PrimaryKey) // strings always encode
	return map[string]string{"tidemark.snapshot_ts": ts.String(), "tidemark.primary_key": string(key)}
}

// zstdWriter makes one zstd frame of a part's text.
type zstdWriter struct {
	table   *schema.Table
	format  base.Format
	encoder *zstd.Encoder
	line    []byte
	out     bytes.Buffer
}

// zstdWindow is within what every decoder takes unasked.
const zstdWindow = 1 << 20

func (w *zstdWriter) begin(table *schema.Table, f base.Format, withHeader bool) (err error) {
	if w.encoder == nil {
		w.encoder, err = zstd.NewWriter(nil,
			zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithWindowSize(zstdWindow), zstd.WithZeroFrames(true), zstd.WithEncoderConcurrency(1))
		if err != nil {
			return err
		}
	}
	w.table, w.format = table, f
	w.out.Reset()
	w.encoder.Reset(&w.out)
	if withHeader {
		_, err = w.encoder.Write(table.Header(f))
	}
	return err
}

func (w *zstdWriter) Add(row schema.Row) error {
	w.line = w.table.AppendLine(w.line[:0], w.format, row)
	_, err := w.encoder.Write(w.line)
	return err
}

func (w *zstdWriter) Finish() ([]byte, error) {
	err := w.encoder.Close()
	return w.out.Bytes(), err
}
