// Package sorted keeps some consecutive rows of an instant in the order of other columns than their key, so that a slice can read its own rows and few others.
//
// A sorted batch is frames, each of which is one bin of rows, and a directory of the bins. A row's number is its place in key order.
//
//	directory = fold | (length of sort key | the bin's least sort key | length of the frame (4) | least row number (4) | greatest (4))...
//	fold      = length | bitmap of the standing rows that are kept | length | bitmap of their numbers here
//	bin       = (row number | length of the row | stored row)...
//
// A frame has one byte that says whether its rows all have one sort key, and then the bin. If that is too short, it is an S2 block, or else has a block of [columns]:
//
//	columns   = length | (row number less the one before)... | block
//
// The reader of a batch must know which. Lengths and numbers are varints, or else little-endian.
// Rows with the same sort key are in key order. They share a bin with others only if they are all in it.
package sorted

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/klauspost/compress/s2"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/export/piece"
	"github.com/quarrytide/tidemark/internal/format/schema"
)

const (
	// maxKeyBytes is how much of a sort key counts. Rows that differ only after that share a bin.
	maxKeyBytes = 96
	// Each sort key has bins of its own if there are at most mostBins keys. Otherwise rare keys share theirs.
	mostBins = 2048
	// No bin has much over one part in leastBins of the rows, or over binBytes, so that a piece of a large slice need not read all its rows.
	leastBins, binBytes = 64, 256 << 10

	severalSortKeys, oneSortKey byte = 0, 1

	entryWords  = 3 // in the directory
	sampleBytes = 32 << 10
)

// BatchBytes is about the [Weight] of one batch. Each slice opens each batch twice, so longer ones cost less, but a batch is sorted in memory.
const BatchBytes = 16 << 20

// Weight bounds the memory that some rows take while they are sorted.
func Weight(t base.Totals) int64 { return t.In[base.NDJSON].Bytes + 64*t.Rows }

// Builder makes a sorted batch. Its zero value is ready.
type Builder struct {
	data   []byte // each row as a bin holds it
	keys   []byte // the groups' sort keys
	rows   []placed
	groups []group
	// byKey finds a group. It is left empty for as long as the rows come in order.
	byKey  map[string]int32
	order  []placed
	bin    []byte
	packer columnPacker

	inheritances []inheritance // see [Fold]
	inherited    int           // rows in all of those
}

// placed is where a row lies in data.
type placed struct{ start, end, group, number int32 }

// group is the rows with one sort key, which lies in keys.
type group struct{ start, end, id, rows int32 }

// Reset forgets the rows, and keeps the memory.
func (b *Builder) Reset() {
	b.data, b.keys, b.rows, b.groups = b.data[:0], b.keys[:0], b.rows[:0], b.groups[:0]
	b.inheritances, b.inherited = b.inheritances[:0], 0
	clear(b.byKey)
}

// Expect makes room for some rows of about so many bytes in all.
func (b *Builder) Expect(rows, bytes int64) {
	b.rows, b.data = slices.Grow(b.rows, int(rows)), slices.Grow(b.data, int(bytes))
}

// Len returns how many rows have been added or inherited.
func (b *Builder) Len() int { return len(b.rows) + b.inherited }

// Truncate forgets all but the first rows.
func (b *Builder) Truncate(rows int) {
	for len(b.inheritances) > 0 {
		last := &b.inheritances[len(b.inheritances)-1]
		kept := min(max(int32(rows)-last.here, 0), last.rows)
		b.inherited, last.rows = b.inherited-int(last.rows-kept), kept
		if kept > 0 {
			break
		}
		b.inheritances = b.inheritances[:len(b.inheritances)-1]
	}
	rows -= b.inherited
	for _, row := range b.rows[rows:] {
		b.groups[row.group].rows--
	}
	b.rows = b.rows[:rows]
}

// Add copies the next row in key order.
func (b *Builder) Add(sortKey []byte, row schema.Row) {
	id, start := b.groupOf(sortKey[:min(len(sortKey), maxKeyBytes)]), len(b.data)
	b.data = append(binary.AppendUvarint(binary.AppendUvarint(b.data, uint64(b.Len())), uint64(len(row))), row...)
	b.rows = append(b.rows, placed{int32(start), int32(len(b.data)), id, int32(b.Len())})
	b.groups[id].rows++
}

// Inherit says that the next rows in key order are so many of a standing batch, from a number on.
func (b *Builder) Inherit(first, rows int32) {
	here := int32(b.Len())
	b.inherited += int(rows)
	if n := len(b.inheritances); n > 0 {
		if last := &b.inheritances[n-1]; last.standing+last.rows == first && last.here+last.rows == here {
			last.rows += rows
			return
		}
	}
	b.inheritances = append(b.inheritances, inheritance{first, here, rows})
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
	out.Frames = slices.Grow(out.Frames, cap(b.data)) // so that it need not grow again for a slightly longer batch
	if b.compresses() {
		return b.finish(out, b.appendCompressed, worked)
	}
	return b.finish(out, b.appendRows, worked)
}

func (b *Builder) finish(out *piece.Buffer, pack func(dst []byte, rows []placed) []byte, worked func(bytes int) error) error {
	out.Index = appendFold(out.Index, b.inheritances)
	rows, least := b.sort(), int32(1)
	if len(b.groups) > mostBins {
		least += int32(len(rows) / (mostBins / 2))
	}
	most := max(len(rows)/max(leastBins, len(b.data)/binBytes), 2*int(least))
	for groups := b.groups; len(rows) > 0; {
		key, id, n := b.key(groups[0]), groups[0].id, groups[0].rows
		for groups = groups[1:]; len(groups) > 0 && n < least && groups[0].rows < least; groups = groups[1:] {
			n += groups[0].rows
		}
		keys := severalSortKeys
		if n > 0 && rows[n-1].group == id && len(key) < maxKeyBytes {
			keys = oneSortKey
		}
		for part := range slices.Chunk(rows[:n], most) { // only rows with one sort key can be so many
			length, first, last := 0, part[0].number, part[0].number
			for _, row := range part {
				length, first, last = length+int(row.end-row.start), min(first, row.number), max(last, row.number)
			}
			start := len(out.Frames)
			out.Frames = out.Frames.Append(length, func(dst []byte) []byte { return pack(append(dst, keys), part) })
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
