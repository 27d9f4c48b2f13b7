package columns

import (
	"slices"

	"github.com/quarrytide/tidemark/internal/format/schema"
)

// cells is some strings of one column.
type cells struct {
	data  []byte // has room for slack more bytes
	spans []span
}

type span struct{ start, end uint32 }

func (c *cells) at(i int) []byte { return c.data[c.spans[i].start:c.spans[i].end] }

// resized returns n elements of any value, in the memory of s if that is enough.
func resized[T any](s []T, n int) []T { return slices.Grow(s[:0], n)[:n] }

// put copies text to an offset, and returns where it ends. Copying a fixed length is several times quicker than a call
// that copies a short one. So both slices must have room for slack more bytes, which it may overwrite in out.
func put(out []byte, at int, text []byte) int {
	if len(text) > slack {
		return at + copy(out[at:], text)
	}
	moveSlack(slotAt(out, at), slotAt(text, 0))
	return at + len(text)
}

func slotAt(data []byte, at int) *schema.Slot {
	return (*schema.Slot)(data[at : at+slack : at+slack])
}

// moveSlack copies a register at a time, because the compiler turns any longer copy into a function call.
func moveSlack(to, from *schema.Slot) {
	*(*[16]byte)(to[:]) = *(*[16]byte)(from[:])
	*(*[16]byte)(to[16:]) = *(*[16]byte)(from[16:])
	*(*[16]byte)(to[32:]) = *(*[16]byte)(from[32:])
	*(*[16]byte)(to[48:]) = *(*[16]byte)(from[48:])
}

// padded returns text with room for slack more bytes.
func padded(text string) []byte { return append(make([]byte, 0, len(text)+slack), text...) }

// stringRun yields strings a few at a time.
type stringRun interface {
	// next returns n more, which last until the next call.
	next(n int) *cells
}

// readStrings is a run of strings that have been read already.
type readStrings struct{ rest, batch cells }

func (s *readStrings) next(n int) *cells {
	s.batch, s.rest.spans = cells{s.rest.data, s.rest.spans[:n]}, s.rest.spans[n:]
	return &s.batch
}

// escaped is a run that gives the strings of another their escapes, CSV's quotes, or the text of bytes. It leaves out the quotes that all have.
type escaped struct {
	raw     stringRun
	printer *schema.Printer
	plain   bool // only an empty string can need any change
	out     *cells
}

// escape returns a run of a column's strings as they stand between its margins.
func (c *column) escape(raw stringRun, plain bool, room *cells) stringRun {
	if plain && c.printer.Null != "" {
		return raw // an empty string cannot be taken for a null
	}
	return &escaped{raw, &c.printer, plain, room}
}

func (s *escaped) next(n int) *cells {
	raw := s.raw.next(n)
	if s.plain && !slices.ContainsFunc(raw.spans, func(s span) bool { return s.start == s.end }) {
		return raw
	}
	data, spans, quote := s.out.data[:0], resized(s.out.spans, n), len(s.printer.Quote)
	for i := range spans {
		start, text := len(data), raw.at(i)
		data = s.printer.AppendSpecial(data, text)
		if len(data) > start {
			spans[i] = span{uint32(start + quote), uint32(len(data) - quote)}
		} else {
			data = append(data, text...)
			spans[i] = span{uint32(start), uint32(len(data))}
		}
	}
	*s.out = cells{slices.Grow(data, slack), spans}
	return s.out
}

// dictionary is a run whose distinct strings have been read all at once.
type dictionary struct {
	distinct *cells
	indexes  *integers
	out      cells
}

func (s *dictionary) next(n int) *cells {
	spans, distinct := resized(s.out.spans, n), s.distinct.spans
	for i, index := range s.indexes.next(n)[:len(spans)] {
		require(uint64(index) < uint64(len(distinct)))
		spans[i] = distinct[index]
	}
	s.out = cells{s.distinct.data, spans}
	return &s.out
}
