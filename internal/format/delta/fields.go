package delta

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/quarrytide/tidemark/internal/format/columns"
	"github.com/quarrytide/tidemark/internal/format/ends"
	"github.com/quarrytide/tidemark/internal/format/schema"
)

const (
	// maxMembers bounds the fields that are members, since each is sought in every row.
	maxMembers = 64
	// maxRepeats bounds how many members of one name a field can pass over.
	maxRepeats = 7
	// holeMark begins a hole in a skeleton, and the number of its field follows as a count. UTF-8 has no such byte.
	holeMark = 0xff
)

// field is a column, or a member of its JSON values. A member is known by its text, at any depth: it is
// the value after the name, once that has come so many times. Both sides find the same bytes, which is all that matters.
type field struct {
	column  int
	name    string // with its quotes and its colon; empty for the whole column
	repeats int
}

func (f field) isMember() bool { return f.name != "" }

func appendFields(dst []byte, fields []field) []byte {
	dst = appendCounts(dst, len(fields))
	for _, f := range fields {
		dst = appendString(appendCounts(dst, f.column*(maxRepeats+1)+f.repeats), []byte(f.name))
	}
	return dst
}

// readFields returns fields in the order of their columns, each of which comes before its members.
func (l *Layout) readFields(m *message) []field {
	fields, members, least := make([]field, m.count(0, len(l.columns)+maxMembers)), 0, 0
	for i := range fields {
		place := m.count(least*(maxRepeats+1), len(l.columns)*(maxRepeats+1)-1)
		fields[i] = field{column: place / (maxRepeats + 1), repeats: place % (maxRepeats + 1), name: string(m.string())}
		least = fields[i].column
		if fields[i].isMember() {
			members++
		} else {
			m.require(i == 0 || fields[i-1].column < least)
		}
	}
	m.require(members <= maxMembers)
	return fields
}

func (l *Layout) seriesOf(f field) *columns.Series {
	if f.isMember() {
		return columns.RawSeries
	}
	return columns.NewSeries(l.columns[f.column], l.format)
}

// locate finds a field's value, given the line's cells.
func (l *Layout) locate(f *field, line []byte, cells []span) (value span, found bool) {
	value = cells[f.column]
	if !f.isMember() {
		return value, true
	}
	for range f.repeats + 1 {
		n := ends.OfName(value.in(line), f.name, l.quoteBytes)
		if n < 0 {
			return span{}, false
		}
		value.start += int32(n)
	}
	value.end = value.start + int32(ends.OfJSON(value.in(line), l.quoteBytes))
	return value, value.start < value.end
}

// members returns the first few members of a cell that are not objects themselves, nor within arrays.
func (l *Layout) members(column int, cell []byte) (found []field) {
	if l.columns[column].Type != schema.JSON {
		return nil
	}
	seen := map[string]int{}
	for at := bytes.IndexByte(cell, '{'); at >= 0 && at < len(cell)-1 && len(found) < maxMembers; {
		if cell[at] != '"' {
			at++
			continue
		}
		end := at + ends.OfString(cell[at:], l.quoteBytes) + len(":")
		if end >= len(cell) || cell[end-1] != ':' {
			at = end
			continue
		}
		f := field{column: column, name: string(cell[at:end])}
		f.repeats = seen[f.name]
		seen[f.name]++
		at = end
		if cell[at] != '{' {
			at += ends.OfJSON(cell[at:], l.quoteBytes)
			if f.repeats <= maxRepeats {
				found = append(found, f)
			}
		}
	}
	return found
}

// hole is where a line has the value of a hot field.
type hole struct {
	span
	field int32
}

// appendHoles appends those of a line, in order. Of two that overlap it keeps the first.
func (l *Layout) appendHoles(holes []hole, hot []field, line []byte, cells []span) []hole {
	first, end, inOrder := len(holes), int32(0), true
	for i := range hot {
		if value, found := l.locate(&hot[i], line, cells); found {
			holes, end, inOrder = append(holes, hole{value, int32(i)}), value.end, inOrder && value.start >= end
		}
	}
	if inOrder {
		return holes
	}
	all := holes[first:]
	slices.SortStableFunc(all, func(a, b hole) int { return cmp.Compare(a.start, b.start) })
	holes, end = holes[:first], 0
	for _, h := range all {
		if h.start >= end {
			holes, end = append(holes, h), h.end
		}
	}
	return holes
}

func appendSkeleton(dst, line []byte, holes []hole) []byte {
	var at int32
	for _, h := range holes {
		dst, at = binary.AppendUvarint(append(append(dst, line[at:h.start]...), holeMark), uint64(h.field)), h.end
	}
	return append(dst, line[at:]...)
}
