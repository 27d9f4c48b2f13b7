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

// texts is a run of strings.
type texts struct {
	data []byte
	ends []int64
}

func (t *texts) add(text []byte) {
	t.data = append(t.data, text...)
	t.ends = append(t.ends, int64(len(t.data)))
}

func (t *texts) len() int { return len(t.ends) }

func (t *texts) at(i int) []byte {
	if i == 0 {
		return t.data[:t.ends[0]]
	}
	return t.data[t.ends[i-1]:t.ends[i]]
}

func (p *packer) appendStrings(dst []byte, t texts) []byte {
	if t.len() == 0 {
		return dst
	}
	start := len(dst)
	if distinct, indexes, ok := p.dictionaryOf(t); ok {
		dst = p.appendDistinct(appendCount(append(dst, dictionaryStrings), distinct.len()), distinct)
		// With so few distinct strings nothing else is likely to be shorter, and nothing is as quick to read.
		if dst = p.appendIntegers(dst, indexes); distinct.len() <= t.len()/8 {
			return dst
		}
	}
	second := len(dst)
	return keepShorter(p.appendDistinct(dst, t), start, second)
}

// dictionaryOf returns the distinct strings, and each string's index among them, unless over half are distinct.
func (p *packer) dictionaryOf(t texts) (distinct texts, indexes []int64, ok bool) {
	p.words.reset()
	for i := range t.len() {
		if p.words.add(t.at(i), p.worked); p.words.distinct.len() > t.len()/2 || allDistinct(p.words.distinct.len(), i+1, t.len()) {
			return texts{}, nil, false
		}
	}
	return p.words.sorted(p.worked), append(p.scratch.take(t.len())[:0], p.words.indexes...), true
}

// appendDistinct writes strings that seldom repeat as a whole.
func (p *packer) appendDistinct(dst []byte, t texts) []byte {
	if pattern, ok := patternOf(t); ok {
		return p.appendPattern(append(dst, patternStrings), pattern, t)
	}
	start := len(dst)
	dst = p.appendWords(dst, t)
	second := len(dst)
	// zstd is most of the encoder's time, so it is not tried on all if words take under three fifths of what it makes of a sample.
	if second > start && len(t.data) > 2*stepBytes && 5*(second-start) < 3*p.estimate(t.data, stepBytes) {
		return dst
	}
	return keepShorter(p.appendLiterally(dst, t), start, second)
}

// appendLiterally leaves out what each string has of the one before, if that is much, as it is with keys.
func (p *packer) appendLiterally(dst []byte, t texts) []byte {
	shared, total := p.scratch.take(t.len()), 0
	shared[0] = 0
	for i := 1; i < t.len(); i++ {
		before, text, n := t.at(i-1), t.at(i), 0
		for n < min(len(before), len(text)) && before[n] == text[n] {
			n++
		}
		shared[i], total = int64(n), total+n
	}
	if total <= len(t.data)/4 {
		return p.appendPlain(append(dst, plainStrings), t)
	}
	rests := texts{make([]byte, 0, len(t.data)-total), p.scratch.take(t.len())[:0]}
	for i, n := range shared {
		rests.add(t.at(i)[n:])
	}
	return p.appendPlain(appendCount(p.appendIntegers(append(dst, prefixedStrings), shared), total), rests)
}

func (p *packer) appendPlain(dst []byte, t texts) []byte {
	lengths := p.scratch.take(t.len())
	for i := range lengths {
		lengths[i] = int64(len(t.at(i)))
	}
	return p.appendBytes(appendCount(p.appendIntegers(dst, lengths), len(t.data)), t.data, false)
}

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
		s.source, alphabet = r.words(n, c.margins)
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
