package columns

import "slices"

// A run of strings, whose count the reader knows, begins with one of these. An empty run takes no bytes at all.
const (
	plainStrings      = iota // integers: the lengths; then their sum, and all of the bytes
	prefixedStrings          // integers: how many bytes each has of the one before; their sum; then the rest of each, as plainStrings has them
	patternStrings           // see pattern.go
	wordStrings              // see words.go
	dictionaryStrings        // a count, so many distinct strings in any other way, and integers: indexes into those
)

// strings returns the source of a column's n values.
func (r *reader) strings(c *column, n int) source {
	if n == 0 || !r.skip(dictionaryStrings) {
		run := r.distinct(c, n)
		if p, ok := run.(*patterned); ok {
			return p.between(&c.margins)
		}
		return &copied{margins: &c.margins, strings: run}
	}
	size := r.count(n)
	distinct, indexes := r.distinct(c, size).next(size), r.integers(n)
	if short := r.labels(&copied{margins: &c.margins, strings: &readStrings{rest: *distinct}}, size, n); short != nil {
		return &labels{short, indexes}
	}
	return &copied{margins: &c.margins, strings: &dictionary{distinct: distinct, indexes: indexes}}
}

// distinct returns n strings that are not in a dictionary, as they stand between a column's margins.
func (r *reader) distinct(c *column, n int) (run stringRun) {
	var alphabet []byte // includes all of their bytes
	switch {
	case n > 0 && r.skip(patternStrings):
		run, alphabet = r.pattern(n)
		if c.printer.IsPlain(alphabet) {
			return run // none is empty
		}
	case n > 0 && r.skip(wordStrings):
		words, used := r.words(n)
		run, alphabet = words, used
		if c.printer.Escapes() {
			if !c.printer.IsPlain(alphabet) {
				words.escape(r)
			}
			return words
		}
	default:
		run, alphabet = r.literal(n)
	}
	return c.escape(run, c.printer.IsPlain(alphabet), r.newCells())
}

// literal is a run of plain or prefixed strings.
type literal struct {
	shared, lengths *integers // shared is nil if they are plain
	sharedLeft      int
	data, last      []byte // both padded
	room            *cells
	plain           cells
}

func (r *reader) literal(n int) (_ *literal, alphabet []byte) {
	s := &literal{last: padded(""), room: r.newCells()}
	if n > 0 && !r.skip(plainStrings) {
		require(r.skip(prefixedStrings))
		s.shared, s.sharedLeft = r.integers(n), r.stringBytes()
	}
	s.lengths = r.integers(n)
	if n > 0 {
		s.data = r.bytes(r.stringBytes())
	}
	if cap(s.data)-len(s.data) < slack {
		s.data = append(r.newBytes(len(s.data))[:0], s.data...)
	}
	return s, s.data
}

func (s *literal) next(n int) *cells {
	lengths, out := s.lengths.next(n), s.room
	bytes, rest, at := sum(lengths, len(s.data)), s.data, 0
	s.data, out.spans = s.data[bytes:], resized(out.spans, n)
	if s.shared == nil {
		for i, length := range lengths {
			out.spans[i], at = span{uint32(at), uint32(at + int(length))}, at+int(length)
		}
		s.plain = cells{rest, out.spans}
		return &s.plain
	}
	shared, last := s.shared.next(n), s.last
	kept := sum(shared, s.sharedLeft)
	data := resized(out.data, bytes+kept+slack)
	for i, length := range lengths {
		require(shared[i] <= int64(len(last)))
		end := put(data, put(data, at, last[:shared[i]]), rest[:length])
		out.spans[i], last, rest, at = span{uint32(at), uint32(end)}, data[at:end], rest[length:], end
	}
	out.data, s.sharedLeft, s.last = data, s.sharedLeft-kept, slices.Grow(append(s.last[:0], last...), slack)
	return out
}
