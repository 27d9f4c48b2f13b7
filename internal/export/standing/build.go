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
	ledger      []byte
	made        piece.Buffer

	scratch, sortKey, entry []byte
}

// Begin starts a file that will have the rows of an extent.
func (b *Builder) Begin(plan *Plan, of base.Extent) {
	b.plan, b.header = plan, Header{Kind: plan.Kind, Span: of.Span, Projections: plan.Projections}
	b.filters, b.ledger = b.filters[:0], b.ledger[:0]
	for _, s := range plan.selections {
		b.filters = append(b.filters, s.NewFilter())
	}
	b.index.Reset()
	b.rows.Reset()
	b.rows.Expect(of.Totals.Rows, of.Totals.In[base.CSV].Bytes)
}

// Add copies the next row in key order.
func (b *Builder) Add(version base.Timestamp, row schema.Row) {
	table, order := b.plan.Table, b.plan.order
	whole := table.Measure(row)
	b.header.Totals.Add(whole)
	b.header.Newest = max(b.header.Newest, version)

	b.scratch = table.AppendKey(b.scratch[:0], row)
	b.ledger = binary.LittleEndian.AppendUint64(appendCounted(b.ledger, b.scratch), uint64(version))
	b.ledger = appendSize(b.ledger, whole.In[base.CSV])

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

// Finish returns the file's bytes, which are valid until the next begins. It calls worked as [sorted.Builder.Finish] does.
func (b *Builder) Finish(now time.Time, worked func(bytes int) error) (Header, []byte, error) {
	h, out := &b.header, &b.made
	h.Built, out.Frames, out.Index = now, out.Frames[:0], out.Index[:0]
	var ends [2]int // of the directories
	for i, batch := range []*sorted.Builder{&b.rows, &b.index} {
		if err := batch.Finish(out, worked); err != nil {
			return Header{}, nil, err
		}
		h.Ends, ends[i] = append(h.Ends, int64(len(out.Frames))), len(out.Index)
	}
	frame := func(held []byte) {
		out.Frames = out.Frames.Append(len(held), func(dst []byte) []byte { return append(dst, held...) })
	}
	for _, held := range [][]byte{out.Index[:ends[0]], out.Index[ends[0]:], b.ledger} {
		frame(held)
		h.Ends = append(h.Ends, int64(len(out.Frames)))
	}
	encoded, err := h.MarshalMsg(nil)
	frame(encoded)
	length := int64(len(out.Frames)) - h.Ends[parts-1]
	out.Frames = append(binary.LittleEndian.AppendUint32(out.Frames, uint32(length)), mark...)
	return *h, out.Frames, err
}

func appendCounted(dst, b []byte) []byte {
	return append(binary.AppendUvarint(dst, uint64(len(b))), b...)
}

func appendSize(dst []byte, s base.Size) []byte {
	return binary.AppendUvarint(binary.AppendUvarint(dst, uint64(s.Bytes)), s.Checksum)
}

// cutCounted and cutSize trust b, which has passed its check.
func cutCounted(b []byte) (first, rest []byte) {
	length, n := binary.Uvarint(b)
	return b[n:][:length], b[n+int(length):]
}

func cutSize(b []byte) (_ base.Size, rest []byte) {
	bytes, n := binary.Uvarint(b)
	checksum, m := binary.Uvarint(b[n:])
	return base.Size{Bytes: int64(bytes), Checksum: checksum}, b[n+m:]
}

// Entry is what the index has for a row.
type Entry []byte

// Stub returns what [schema.Table.AppendStub] made of the row.
func (e Entry) Stub() schema.Row {
	stub, _ := cutCounted(e)
	return stub
}

// Totals returns the row's by one of the file's projections, given by its position.
func (e Entry) Totals(projection int) base.Totals {
	totals := base.Totals{Rows: 1}
	_, rest := cutCounted(e)
	for range projection + 1 {
		totals.In[base.NDJSON], rest = cutSize(rest)
		totals.In[base.CSV], rest = cutSize(rest)
	}
	return totals
}

// Ledger steps through a file's rows in key order.
type Ledger struct {
	rest   []byte
	number int32
}

// Find returns the number of the row that has a key, without its table, and a version, and that row's size as CSV. Each key must be above the last.
func (l *Ledger) Find(key []byte, version base.Timestamp) (number int32, csv base.Size, found bool) {
	for len(l.rest) > 0 {
		listed, rest := cutCounted(l.rest)
		if string(listed) > string(key) {
			break
		}
		csv, l.rest = cutSize(rest[8:])
		l.number++
		if string(listed) == string(key) {
			return l.number - 1, csv, base.Timestamp(binary.LittleEndian.Uint64(rest)) == version
		}
	}
	return 0, base.Size{}, false
}
