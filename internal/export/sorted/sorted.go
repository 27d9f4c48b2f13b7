// Package sorted keeps some consecutive rows of an instant in the order of other columns than their key, so that a slice can read its own rows and few others.
//
// A sorted copy is frames, each of which is one bin of rows, and a directory of the bins. Numbers are varints.
//
//	directory = (length of sort key | the bin's least sort key | length of the frame)...
//	bin       = S2 block of (the row's number in key order | length of the row | stored row)...
//
// Rows with the same sort key are in one bin, in key order.
package sorted

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/klauspost/compress/s2"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/export/piece"
	"github.com/quarrytide/tidemark/internal/format/patch"
	"github.com/quarrytide/tidemark/internal/format/schema"
)

const (
	// maxKeyBytes is how much of a sort key counts. Rows that differ only after that share a bin.
	maxKeyBytes = 96
	// A bin has at least one part in binParts of the rows, unless the next sort key has that many by itself.
	binParts = 1024
)

// Builder makes a sorted copy. Its zero value is ready.
type Builder struct {
	data []byte // each row's sort key, and then the row as a bin holds it
	rows []place
}

type place struct{ key, row, end int32 }

// Reset forgets the rows, and keeps the memory.
func (b *Builder) Reset() { b.data, b.rows = b.data[:0], b.rows[:0] }

// Len returns how many rows have been added.
func (b *Builder) Len() int { return len(b.rows) }

// Truncate forgets all but the first rows.
func (b *Builder) Truncate(rows int) {
	if rows < len(b.rows) {
		b.data, b.rows = b.data[:b.rows[rows].key], b.rows[:rows]
	}
}

// Add copies the next row in key order.
func (b *Builder) Add(sortKey []byte, row schema.Row) {
	p := place{key: int32(len(b.data))}
	b.data = append(b.data, sortKey[:min(len(sortKey), maxKeyBytes)]...)
	p.row = int32(len(b.data))
	b.data = append(binary.AppendUvarint(binary.AppendUvarint(b.data, uint64(len(b.rows))), uint64(len(row))), row...)
	p.end = int32(len(b.data))
	b.rows = append(b.rows, p)
}

func (b *Builder) key(p place) []byte { return b.data[p.key:p.row] }

// Finish appends the copy's frames and directory to out. It tells worked of each bin's length, and stops at its error.
func (b *Builder) Finish(out *piece.Buffer, worked func(bytes int) error) error {
	slices.SortFunc(b.rows, func(x, y place) int { return cmp.Or(bytes.Compare(b.key(x), b.key(y)), cmp.Compare(x.key, y.key)) })
	bin, least := piece.SpareFrames.Grow(nil, 0), (len(b.rows)+binParts-1)/binParts
	defer func() { piece.SpareFrames.Put(bin) }()
	for rest := b.rows; len(rest) > 0; {
		n := b.sameKey(rest)
		for n < least && n < len(rest) && b.sameKey(rest[n:]) < least {
			n += b.sameKey(rest[n:])
		}
		bin = bin[:0]
		for _, p := range rest[:n] {
			bin = append(bin, b.data[p.row:p.end]...)
		}
		start, key := len(out.Frames), b.key(rest[0])
		out.Frames = out.Frames.Append(len(bin), func(dst []byte) []byte {
			dst = slices.Grow(dst, s2.MaxEncodedLen(len(bin)))
			return dst[:len(dst)+len(s2.Encode(dst[len(dst):cap(dst)], bin))]
		})
		out.Index = append(binary.AppendUvarint(out.Index, uint64(len(key))), key...)
		out.Index = binary.AppendUvarint(out.Index, uint64(len(out.Frames)-start))
		if err := worked(len(bin)); err != nil {
			return err
		}
		rest = rest[n:]
	}
	return nil
}

// sameKey counts the first rows that have one sort key.
func (b *Builder) sameKey(rows []place) (n int) {
	for n = 1; n < len(rows) && bytes.Equal(b.key(rows[n]), b.key(rows[0])); {
		n++
	}
	return n
}

// Find returns the stretches of a copy's frames that have all its rows with a sort key in some spans, which are in order.
func Find(directory []byte, spans []base.Span) (found patch.Layout) {
	least, rest := cut(directory)
	for at := int64(0); len(rest) > 0 && len(spans) > 0; {
		length, n := binary.Uvarint(rest)
		bin := patch.Stretch{Start: at, End: at + int64(length)}
		for len(spans) > 0 && string(spans[0].End) <= string(least) {
			spans = spans[1:]
		}
		least, rest = cut(rest[n:])
		if len(spans) > 0 && (len(rest) == 0 || string(spans[0].Start[:min(len(spans[0].Start), maxKeyBytes)]) < string(least)) {
			found = found.Append(bin)
		}
		at = bin.End
	}
	return found
}

// cut splits off the bytes that follow their length. It trusts b.
func cut(b []byte) (first, rest []byte) {
	length, n := binary.Uvarint(b)
	return b[n:][:length], b[n+int(length):]
}

// Reader unpacks bins. It keeps its memory from call to call, and its zero value is ready.
type Reader struct {
	bins []byte
	kept []numbered
}

type numbered struct{ number, start, end int32 }

// Read calls yield, in key order, with the rows that keep accepts in some frames of a copy, which have passed their check.
func (r *Reader) Read(frames piece.Frames, keep func(schema.Row) (bool, error), yield func(schema.Row) error) error {
	r.bins, r.kept = slices.Grow(r.bins[:0], int(frames.PlainLen())), r.kept[:0]
	for len(frames) > 0 {
		var block []byte
		var length int64
		block, length, frames = frames.Cut()
		bin, err := s2.Decode(r.bins[len(r.bins):][:length], block)
		if err != nil || int64(len(bin)) != length {
			return piece.ErrDamaged
		}
		r.bins = r.bins[:len(r.bins)+len(bin)]
		for len(bin) > 0 {
			number, n := binary.Uvarint(bin)
			var row []byte
			row, bin = cut(bin[n:])
			if kept, err := keep(row); err != nil {
				return err
			} else if end := len(r.bins) - len(bin); kept {
				r.kept = append(r.kept, numbered{int32(number), int32(end - len(row)), int32(end)})
			}
		}
	}
	slices.SortFunc(r.kept, func(x, y numbered) int { return cmp.Compare(x.number, y.number) })
	for _, row := range r.kept {
		if err := yield(r.bins[row.start:row.end]); err != nil {
			return err
		}
	}
	return nil
}
