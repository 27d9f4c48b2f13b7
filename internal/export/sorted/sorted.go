// Package sorted keeps some consecutive rows of an instant in the order of other columns than their key, so that a slice can read its own rows and few others.
//
// A sorted batch is frames, each of which is one bin of rows, and a directory of the bins. A row's number is its place in key order.
//
//	directory = (length of sort key | the bin's least sort key | length of the frame (4) | least row number (4) | greatest (4))...
//	bin       = (row number | length of the row | stored row)...
//
// A frame that is shorter than its bin holds that as an S2 block. Lengths and numbers are varints, or else little-endian.
// Rows with the same sort key are in key order. They share a bin with others only if they are all in it.
package sorted

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"math"
	"slices"

	"github.com/klauspost/compress/s2"

	"github.com/quarrytide/tidemark/internal/export/piece"
	"github.com/quarrytide/tidemark/internal/format/schema"
)

const (
	// maxKeyBytes is how much of a sort key counts. Rows that differ only after that share a bin.
	maxKeyBytes = 96
	// Each sort key has bins of its own if there are at most mostBins keys. Otherwise rare keys share theirs.
	mostBins = 2048
	// No bin has much over one part in leastBins of the rows, so that a piece of a large slice need not read all its rows.
	leastBins = 64

	entryWords  = 3 // in the directory
	sampleBytes = 32 << 10
)

// Builder makes a sorted batch. Its zero value is ready.
type Builder struct {
	data   []byte // each row as a bin holds it
	keys   []byte // the groups' sort keys
	rows   []placed
	groups []group
	// byKey finds a group. It is left empty for as long as the rows come in order.
	byKey map[string]int32
	order []placed
	bin   []byte
}

// placed is where a row lies in data.
type placed struct{ start, end, group, number int32 }

// group is the rows with one sort key, which lies in keys.
type group struct{ start, end, id, rows int32 }

// Reset forgets the rows, and keeps the memory.
func (b *Builder) Reset() {
	b.data, b.keys, b.rows, b.groups = b.data[:0], b.keys[:0], b.rows[:0], b.groups[:0]
	clear(b.byKey)
}

// Expect makes room for some rows of about so many bytes in all.
func (b *Builder) Expect(rows, bytes int64) {
	b.rows, b.data = slices.Grow(b.rows, int(rows)), slices.Grow(b.data, int(bytes))
}

// Len returns how many rows have been added.
func (b *Builder) Len() int { return len(b.rows) }

// Truncate forgets all but the first rows.
func (b *Builder) Truncate(rows int) {
	for _, row := range b.rows[rows:] {
		b.groups[row.group].rows--
	}
	b.rows = b.rows[:rows]
}

// Add copies the next row in key order.
func (b *Builder) Add(sortKey []byte, row schema.Row) {
	id, start := b.groupOf(sortKey[:min(len(sortKey), maxKeyBytes)]), len(b.data)
	b.data = append(binary.AppendUvarint(binary.AppendUvarint(b.data, uint64(len(b.rows))), uint64(len(row))), row...)
	b.rows = append(b.rows, placed{int32(start), int32(len(b.data)), id, int32(len(b.rows))})
	b.groups[id].rows++
}

func (b *Builder) key(g group) []byte { return b.keys[g.start:g.end] }

func (b *Builder) groupOf(key []byte) int32 {
	next := int32(len(b.groups))
	if len(b.byKey) == 0 && next > 0 {
		switch bytes.Compare(key, b.key(b.groups[next-1])) {
		case 0:
			return next - 1
		case -1:
			if b.byKey == nil {
				b.byKey = map[string]int32{}
			}
			for _, g := range b.groups {
				b.byKey[string(b.key(g))] = g.id
			}
		}
	}
	if id, ok := b.byKey[string(key)]; ok {
		return id
	} else if len(b.byKey) > 0 {
		b.byKey[string(key)] = next
	}
	b.groups = append(b.groups, group{start: int32(len(b.keys)), end: int32(len(b.keys) + len(key)), id: next})
	b.keys = append(b.keys, key...)
	return next
}

// sort sorts the groups, and returns the rows in their order.
func (b *Builder) sort() []placed {
	slices.SortFunc(b.groups, func(x, y group) int { return bytes.Compare(b.key(x), b.key(y)) })
	next, at := make([]int32, len(b.groups)), int32(0)
	for _, g := range b.groups {
		next[g.id], at = at, at+g.rows
	}
	b.order = slices.Grow(b.order[:0], len(b.rows))[:len(b.rows)]
	for _, row := range b.rows {
		b.order[next[row.group]] = row
		next[row.group]++
	}
	return b.order
}

// Finish appends the sorted batch's frames and directory to out. It tells worked of each bin's length, and stops at its error.
func (b *Builder) Finish(out *piece.Buffer, worked func(bytes int) error) error {
	rows, least := b.sort(), int32(1)
	if len(b.groups) > mostBins {
		least += int32(len(rows) / (mostBins / 2))
	}
	out.Frames = slices.Grow(out.Frames, cap(b.data)) // so that it need not grow again for a slightly longer batch
	most := max(len(rows)/leastBins, 2*int(least))
	pack := b.appendRows
	if b.compresses() {
		pack = b.appendCompressed
	}
	for groups := b.groups; len(rows) > 0; {
		key, n := b.key(groups[0]), groups[0].rows
		for groups = groups[1:]; len(groups) > 0 && n < least && groups[0].rows < least; groups = groups[1:] {
			n += groups[0].rows
		}
		for part := range slices.Chunk(rows[:n], most) { // only rows with one sort key can be so many
			length, first, last := 0, part[0].number, part[0].number
			for _, row := range part {
				length, first, last = length+int(row.end-row.start), min(first, row.number), max(last, row.number)
			}
			start := len(out.Frames)
			out.Frames = out.Frames.Append(length, func(dst []byte) []byte { return pack(dst, part) })
			out.Index = append(binary.AppendUvarint(out.Index, uint64(len(key))), key...)
			for _, word := range [entryWords]int32{int32(len(out.Frames) - start), first, last} {
				out.Index = binary.LittleEndian.AppendUint32(out.Index, uint32(word))
			}
			if err := worked(length); err != nil {
				return err
			}
		}
		rows = rows[n:]
	}
	return nil
}

// compresses reports whether a sample of the rows shrinks by a third. Less is not worth a third of the time of rendering them.
func (b *Builder) compresses() bool {
	sample := b.data[:min(len(b.data), sampleBytes)]
	return 3*len(s2.Encode(nil, sample)) <= 2*len(sample)
}

func (b *Builder) appendRows(dst []byte, rows []placed) []byte {
	for _, row := range rows {
		dst = append(dst, b.data[row.start:row.end]...)
	}
	return dst
}

func (b *Builder) appendCompressed(dst []byte, rows []placed) []byte {
	b.bin = b.appendRows(b.bin[:0], rows)
	dst = slices.Grow(dst, s2.MaxEncodedLen(len(b.bin)))
	if n := len(s2.Encode(dst[len(dst):cap(dst)], b.bin)); n < len(b.bin) {
		return dst[:len(dst)+n]
	}
	return append(dst, b.bin...)
}

// cut splits off the bytes that follow their length. It trusts b.
func cut(b []byte) (first, rest []byte) {
	length, n := binary.Uvarint(b)
	return b[n:][:length], b[n+int(length):]
}

// Reader unpacks bins. It keeps its memory from call to call, and its zero value is ready.
type Reader struct {
	unpacked []byte
	kept     []numbered
}

type numbered struct {
	number uint64
	row    schema.Row
}

// Read calls yield, in key order, with the rows that keep accepts in some frames of a sorted batch, which have passed their check.
func (r *Reader) Read(frames piece.Frames, keep func(schema.Row) (bool, error), yield func(schema.Row) error) error {
	return r.read(frames, 0, math.MaxInt64, keep, yield)
}

// ReadNumbered is [Reader.Read] for the rows with a number from one up to another.
func (r *Reader) ReadNumbered(frames piece.Frames, from, to int64, yield func(schema.Row) error) error {
	return r.read(frames, from, to, func(schema.Row) (bool, error) { return true, nil }, yield)
}

func (r *Reader) read(frames piece.Frames, from, to int64, keep func(schema.Row) (bool, error), yield func(schema.Row) error) error {
	r.unpacked, r.kept = r.unpacked[:0], r.kept[:0]
	defer func() { clear(r.kept) }()
	for len(frames) > 0 {
		bin, length, rest := frames.Cut()
		if int64(len(bin)) < length {
			if len(r.unpacked) == 0 { // all at once, since earlier rows would keep any memory that it had outgrown
				r.unpacked = slices.Grow(r.unpacked, int(frames.PlainLen()))
			}
			var err error
			if bin, err = s2.Decode(r.unpacked[len(r.unpacked):][:length], bin); err != nil {
				return piece.ErrDamaged
			}
			r.unpacked = r.unpacked[:len(r.unpacked)+int(length)]
		}
		for frames = rest; len(bin) > 0; {
			number, n := binary.Uvarint(bin)
			var row []byte
			if row, bin = cut(bin[n:]); int64(number) < from || int64(number) >= to {
				continue
			}
			if kept, err := keep(row); err != nil {
				return err
			} else if kept {
				r.kept = append(r.kept, numbered{number, row})
			}
		}
	}
	slices.SortFunc(r.kept, func(x, y numbered) int { return cmp.Compare(x.number, y.number) })
	for _, kept := range r.kept {
		if err := yield(kept.row); err != nil {
			return err
		}
	}
	return nil
}
