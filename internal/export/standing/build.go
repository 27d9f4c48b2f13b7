package standing

import (
	"encoding/binary"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/export/piece"
	"github.com/quarrytide/tidemark/internal/export/sorted"
	"github.com/quarrytide/tidemark/internal/format/schema"
)

// Builder makes the bytes of files. It keeps its memory from one to the next, and its zero value is ready for [Builder.Begin].
type Builder struct {
	plan    *Plan
	header  Header
	filters []*schema.Filter

	rows, index sorted.Builder
	ledger      ledgerWriter
	made        piece.Buffer
	prefix      int // see [Ledger]

	key, scratch, sortKey, entry []byte
}

// Begin starts a file that will have the rows of an extent.
func (b *Builder) Begin(plan *Plan, of base.Extent, asColumns bool) {
	b.plan, b.header = plan, Header{Kind: plan.Kind, Span: of.Span, Projections: plan.Projections, Columns: asColumns}
	b.filters = b.filters[:0]
	for _, s := range plan.selections {
		b.filters = append(b.filters, s.NewFilter())
	}
	b.key, b.prefix = []byte(base.RowKey(plan.Kind.Table, nil)), len(of.Span.Prefix())
	b.ledger.reset()
	b.index.Reset()
	b.rows.Reset()
	b.rows.Expect(of.Totals.Rows, of.Totals.In[base.CSV].Bytes)
}

// Add copies the next row in key order.
func (b *Builder) Add(version base.Timestamp, row schema.Row) {
	table, order := b.plan.Table, b.plan.order
	whole := table.Measure(row)
	b.header.Totals.Add(whole)
	b.header.RowBytes += int64(len(row))

	b.key = table.AppendKey(b.key[:piece.TableKeyLen], row)
	b.ledger.add(b.key[b.prefix:], version, whole.In[base.CSV])

	b.scratch = table.AppendStub(b.scratch[:0], order, row)
	b.entry = appendCounted(b.entry[:0], b.scratch)
	for _, filter := range b.filters {
		totals := whole
		if filter.Table().Width() < table.Width() {
			totals = filter.Table().Measure(filter.Project(row))
		}
		b.entry = appendSize(appendSize(b.entry, totals.In[base.NDJSON]), totals.In[base.CSV])
	}

	b.sortKey = table.AppendSortKey(b.sortKey[:0], order, row)
	b.rows.Add(b.sortKey, row)
	b.index.Add(b.sortKey, b.entry)
}

// Finish returns the file's bytes, which are valid until the next begins. newest is [Header.Newest]. It calls giveWay and worked as [sorted.Builder.FinishAsColumns] does.
func (b *Builder) Finish(now time.Time, newest base.Timestamp, giveWay func(), worked func(bytes int) error) (Header, []byte, error) {
	h, out := &b.header, &b.made
	h.Built, h.Newest, out.Frames, out.Index = now, newest, out.Frames[:0], out.Index[:0]
	finishRows := b.rows.Finish
	if h.Columns {
		finishRows = func(out *piece.Buffer, worked func(int) error) error {
			return b.rows.FinishAsColumns(b.plan.Table, out, giveWay, worked)
		}
	}
	if err := finishRows(out, worked); err != nil {
		return Header{}, nil, err
	}
	rowsDirectoryEnd := len(out.Index)
	h.Ends = append(h.Ends, int64(len(out.Frames)))
	if err := b.index.Finish(out, worked); err != nil {
		return Header{}, nil, err
	}
	h.Ends = append(h.Ends, int64(len(out.Frames)))
	frame := func(held []byte) {
		out.Frames = out.Frames.Append(len(held), func(dst []byte) []byte { return append(dst, held...) })
	}
	b.scratch = b.ledger.appendTo(b.scratch[:0])
	for _, held := range [][]byte{out.Index[:rowsDirectoryEnd], out.Index[rowsDirectoryEnd:], b.scratch} {
		frame(held)
		h.Ends = append(h.Ends, int64(len(out.Frames)))
	}
	encoded, err := h.MarshalMsg(nil)
	frame(encoded)
	length := int64(len(out.Frames)) - h.Ends[regions-1]
	out.Frames = append(binary.LittleEndian.AppendUint32(out.Frames, uint32(length)), mark...)
	return *h, out.Frames, err
}

func appendCounted(dst, b []byte) []byte {
	return append(binary.AppendUvarint(dst, uint64(len(b))), b...)
}

// appendSize appends twice the length, plus one if the checksum needs eight bytes and not four. Only a row with several lines of CSV does.
func appendSize(dst []byte, s base.Size) []byte {
	if s.Checksum>>32 != 0 {
		return binary.LittleEndian.AppendUint64(binary.AppendUvarint(dst, uint64(s.Bytes)<<1|1), s.Checksum)
	}
	return binary.LittleEndian.AppendUint32(binary.AppendUvarint(dst, uint64(s.Bytes)<<1), uint32(s.Checksum))
}

// cutCounted and cutSize trust b, which has passed its check.
func cutCounted(b []byte) (first, rest []byte) {
	length, n := binary.Uvarint(b)
	return b[n:][:length], b[n+int(length):]
}

func cutSize(b []byte) (_ base.Size, rest []byte) {
	head, n := binary.Uvarint(b)
	if head&1 != 0 {
		return base.Size{Bytes: int64(head >> 1), Checksum: binary.LittleEndian.Uint64(b[n:])}, b[n+8:]
	}
	return base.Size{Bytes: int64(head >> 1), Checksum: uint64(binary.LittleEndian.Uint32(b[n:]))}, b[n+4:]
}

// Entry is what the index has for a row.
type Entry []byte

// Stub returns what [schema.Table.AppendStub] made of the row.
func (e Entry) Stub() schema.Row {
	stub, _ := cutCounted(e)
	return stub
}

// Cut returns the stub, and the row's totals by one of the file's projections, which is given by its position.
func (e Entry) Cut(projection int) (stub schema.Row, totals base.Totals) {
	stub, rest := cutCounted(e)
	for range projection + 1 {
		totals.In[base.NDJSON], rest = cutSize(rest)
		totals.In[base.CSV], rest = cutSize(rest)
	}
	totals.Rows = 1
	return stub, totals
}
