package columns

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
