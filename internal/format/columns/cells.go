package columns

import (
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
	moveSlack((*[slack]byte)(out[at:at+slack]), (*[slack]byte)(text[:slack]))
	return at + len(text)
}

// moveSlack copies a register at a time, because the compiler turns any longer copy into a function call.
func moveSlack(to, from *[slack]byte) {
	*(*[16]byte)(to[:]) = *(*[16]byte)(from[:])
	*(*[16]byte)(to[16:]) = *(*[16]byte)(from[16:])
	*(*[16]byte)(to[32:]) = *(*[16]byte)(from[32:])
	*(*[16]byte)(to[48:]) = *(*[16]byte)(from[48:])
}

// padded returns text with room for slack more bytes.
func padded(text string) []byte { return append(make([]byte, 0, len(text)+slack), text...) }

// margins is what stands before and after each value of a column. Both are padded. What stands after is a quote, or nothing.
type margins struct{ left, right []byte }

var noMargins = margins{padded(""), padded("")}

func (m margins) len() int { return len(m.left) + len(m.right) }

// source yields the values of a column that are not null.
type source interface {
	// print replaces out with the next n values, between their margins.
	print(out *cells, n int)
}

// grid gives each cell of a batch the same place as in the batch before, so that what all cells begin with is written only once.
type grid struct {
	template []byte // padded
	stride   int
	laid     int // cells that have the template
}

// prepare is [cells.prepare] for n cells that begin with the template. It must always be given the same cells.
func (g *grid) prepare(out *cells, n int) []byte {
	data := slices.Grow(out.data[:g.laid*g.stride], max(n-g.laid, 0)*g.stride+slack)
	for data = data[:cap(data)]; g.laid < n; g.laid++ {
		put(data, g.laid*g.stride, g.template)
	}
	out.data, out.spans = data[:g.laid*g.stride], slices.Grow(out.spans[:0], n)[:n]
	return data
}

// numbers is a source of any type of a fixed size.
type numbers struct {
	margins
	grid
	printer   *schema.Printer
	low, high *integers // high is nil unless they are decimals or UUIDs
	places    int       // of floats; floatBits for other types
}

func newNumbers(c *column) *numbers {
	left := c.margins.left
	return &numbers{margins: c.margins, grid: grid{template: left, stride: len(left) + c.printer.SlotBytesUsed()}, printer: &c.printer, places: floatBits}
}

func (s *numbers) print(out *cells, n int) {
	values, high := s.low.next(n), []int64(nil)
	if s.high != nil {
		high = s.high.next(n)
	}
	data := s.prepare(out, n)
	if n == 0 { // a batch of nulls
		return
	}
	if slots := (schema.Slots{Data: data[len(s.left):], Stride: s.stride}); s.places != floatBits {
		schema.PutFloats(slots, values, s.places)
	} else {
		require(s.printer.PutNumbers(slots, values, high))
	}
	closeCells(out.spans, data, values, s.stride, len(s.left), len(s.right))
}

// closeCells ends some cells with a quote, which counts if quoteBytes is 1, and gives each its span.
//
//go:noinline
func closeCells(spans []span, data []byte, lengths []int64, stride, leftBytes, quoteBytes int) {
	for i, length := range lengths[:len(spans)] {
		end := i*stride + leftBytes + int(length)
		data[end], spans[i] = '"', span{uint32(i * stride), uint32(end + quoteBytes)}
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
	spans, distinct := out.spans, s.distinct
	for i, index := range s.indexes.next(n)[:len(spans)] {
		require(uint64(index) < uint64(len(distinct)))
		spans[i] = distinct[index]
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
	spans := slices.Grow(out.spans, n-left+1)[:n+1]
	out.spans, spans[n] = spans[:n], span{uint32(start), uint32(len(out.data))}
	// This goes from the end, so that no value is overwritten before it has moved. It has no branch, since nulls fall at random.
	for i := n - 1; i >= left; i-- {
		null := int(nulls[i])
		left -= 1 - null
		spans[i] = spans[left+null*(n-left)]
	}
}
