package columns

import (
	"math"
	"slices"

	"github.com/quarrytide/tidemark/internal/format/schema"
)

// A decoder works on a batch of rows at a time. It prints each column's cells in a loop of that column's own,
// and then copies them into lines. Both steps stay in the processor's cache, and seldom branch on the data.

// cells is some printed cells of one column.
type cells struct {
	data  []byte // has room for slack more bytes
	spans []span
}

type span struct{ start, end uint32 }

func (c *cells) at(i int) []byte { return c.data[c.spans[i].start:c.spans[i].end] }

// prepare returns c's memory, with room for the given bytes and the slack after them. The caller must then set n spans.
func (c *cells) prepare(n, bytes int) (out []byte) {
	c.spans = slices.Grow(c.spans[:0], n)[:n]
	c.data = slices.Grow(c.data[:0], bytes+slack)[:bytes]
	return c.data[:bytes+slack]
}

// put copies text to an offset, and returns where it ends. Copying a fixed length is several times quicker than a call
// that copies a short one. So both slices must have room for slack more bytes, which it may overwrite in out.
func put(out []byte, at int, text []byte) int {
	if len(text) > slack {
		return at + copy(out[at:], text)
	}
	// The copy is done a register at a time, because the compiler turns any longer copy into a function call.
	to, from := (*[slack]byte)(out[at:at+slack]), (*[slack]byte)(text[:slack])
	*(*[16]byte)(to[:]) = *(*[16]byte)(from[:])
	*(*[16]byte)(to[16:]) = *(*[16]byte)(from[16:])
	return at + len(text)
}

// padded returns text with room for slack more bytes.
func padded(text string) []byte { return append(make([]byte, 0, len(text)+slack), text...) }

// margins is what stands before and after each value of a column. Both are padded.
type margins struct{ left, right []byte }

var noMargins = margins{padded(""), padded("")}

func (m margins) len() int { return len(m.left) + len(m.right) }

// source yields the values of a column that are not null.
type source interface {
	// print replaces out with the next n values, between their margins.
	print(out *cells, n int)
}

// numbers is a source of any type of a fixed size.
type numbers struct {
	margins
	printer   *schema.Printer
	low, high *integers // high is nil unless they are decimals or UUIDs
	places    int       // of floats; floatBits for other types
}

func (s *numbers) print(out *cells, n int) {
	low, high := s.low.next(n), []int64(nil)
	if s.high != nil {
		high = s.high.next(n)
	}
	if power := math.Pow10(s.places); s.places != floatBits {
		for i, v := range low {
			low[i] = unscale(v, power)
		}
	}
	data, at, spans := out.prepare(n, n*(s.len()+schema.MaxNumberBytes)), 0, out.spans
	for i, v := range low {
		number := schema.Number{Lo: uint64(v)}
		if high != nil {
			number.Hi = high[i] + v>>63
		}
		printed := s.printer.AppendNumber(data[:put(data, at, s.left)], number)
		require(printed != nil)
		end := put(data, len(printed), s.right)
		spans[i], at = span{uint32(at), uint32(end)}, end
	}
}

// escaped is a source that prints again those strings of another that need escapes, CSV's quotes, or the text of bytes.
type escaped struct {
	source
	margins
	printer *schema.Printer
	plain   bool // only an empty string can need them
}

func (s *escaped) print(out *cells, n int) {
	s.source.print(out, n)
	for i, cell := range out.spans {
		if text := out.data[int(cell.start)+len(s.left) : int(cell.end)-len(s.right)]; !s.plain || len(text) == 0 {
			start, before := len(out.data), len(s.printer.Before)
			// The margin goes in afterwards, since most strings turn out to need nothing.
			data := s.printer.AppendSpecial(slices.Grow(out.data, before)[:start+before], text)
			if len(data) > start+before {
				copy(data[start:], s.printer.Before)
				out.data, out.spans[i] = data, span{uint32(start), uint32(len(data))}
			}
		}
	}
	out.data = slices.Grow(out.data, slack)
}

// dictionary is a source whose distinct strings have been printed once, into the cells that it is always given.
type dictionary struct {
	bytes    int // that they take there
	distinct []span
	indexes  *integers
}

func (s *dictionary) print(out *cells, n int) {
	out.data, out.spans = out.data[:s.bytes], slices.Grow(out.spans[:0], n)[:n]
	for i, index := range s.indexes.next(n) {
		require(uint64(index) < uint64(len(s.distinct)))
		out.spans[i] = s.distinct[index]
	}
}

// nullable is a source of all of a column's cells, some of which are null.
type nullable struct {
	values source
	nulls  *integers
	null   string
}

func (s *nullable) print(out *cells, n int) {
	nulls, left := s.nulls.next(n), n
	for _, null := range nulls {
		require(uint64(null) <= 1)
		left -= int(null)
	}
	s.values.print(out, left)
	start := len(out.data)
	out.data = append(slices.Grow(out.data, len(s.null)+slack), s.null...)
	out.spans = slices.Grow(out.spans, n-left)[:n]
	for i := n - 1; i >= left; i-- { // from the end, so that no value is overwritten before it has moved
		if nulls[i] != 0 {
			out.spans[i] = span{uint32(start), uint32(len(out.data))}
		} else {
			left--
			out.spans[i] = out.spans[left]
		}
	}
}
