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

// strings returns the source of a column's n values, which is to print them into out.
func (r *reader) strings(c *column, n int, out *cells) source {
	if n == 0 || !r.skip(dictionaryStrings) {
		return r.distinct(c, n)
	}
	size := r.count(n)
	r.distinct(c, size).print(out, size)
	return &dictionary{len(out.data), slices.Clone(out.spans), r.integers(n)}
}

// distinct returns the source of n strings that are not in a dictionary.
func (r *reader) distinct(c *column, n int) source {
	s := &escaped{margins: c.margins, printer: &c.printer}
	var alphabet []byte // includes all of their bytes
	switch {
	case n > 0 && r.skip(patternStrings):
		s.source, alphabet = r.pattern(n, c.margins)
	case n > 0 && r.skip(wordStrings):
		words, used := r.words(n, c.margins)
		if s.source, alphabet = words, used; c.printer.Escapes() {
			if !c.printer.IsPlain(alphabet) {
				words.escape(r)
			}
			return words
		}
	default:
		s.source, alphabet = r.literal(n, c.margins)
	}
	if s.plain = c.printer.IsPlain(alphabet); s.plain && c.printer.Quote != "" {
		return s.source // the quotes tell an empty string from a null
	}
	return s
}

// literal is a source of plain or prefixed strings.
type literal struct {
	margins
	shared, lengths *integers // shared is nil if they are plain
	sharedLeft      int
	data, last      []byte // both padded
}

func (r *reader) literal(n int, m margins) (_ *literal, alphabet []byte) {
	s := &literal{margins: m, last: padded("")}
	if n > 0 && !r.skip(plainStrings) {
		require(r.skip(prefixedStrings))
		s.shared, s.sharedLeft = r.integers(n), r.stringBytes()
	}
	if s.lengths = r.integers(n); n > 0 {
		s.data = r.bytes(r.stringBytes())
	}
	if cap(s.data)-len(s.data) < slack {
		s.data = append(r.newBytes(len(s.data))[:0], s.data...)
	}
	return s, s.data
}

func (s *literal) print(out *cells, n int) {
	lengths, shared := s.lengths.next(n), []int64(nil)
	bytes := sum(lengths, len(s.data))
	if s.shared != nil {
		shared = s.shared.next(n)
		kept := sum(shared, s.sharedLeft)
		bytes, s.sharedLeft = bytes+kept, s.sharedLeft-kept
	}
	data, at, rest, last := out.prepare(n, bytes+n*s.len()), 0, s.data, s.last
	for i, length := range lengths {
		start := put(data, at, s.left)
		end := start
		if shared != nil {
			require(shared[i] <= int64(len(last)))
			end = put(data, end, last[:shared[i]])
		}
		end, rest = put(data, end, rest[:length]), rest[length:]
		last, end = data[start:end], put(data, end, s.right)
		out.spans[i], at = span{uint32(at), uint32(end)}, end
	}
	if s.data = rest; shared != nil {
		s.last = slices.Grow(append(s.last[:0], last...), slack)
	}
}
