package columns

import (
	"slices"

	"github.com/quarrytide/tidemark/internal/format/schema"
)

// AppendPicked appends the block of some rows of another, which stands for textBytes. They are given by their numbers, in ascending order,
// and the encoder has been reset for their table. worked is as for [Encoder.AppendBlock].
//
// Each column keeps the encoding that it has, with its dictionary or vocabulary cut down to what is still used.
// So no value becomes text, and no encoding is tried again.
func (e *Encoder) AppendPicked(dst, block []byte, textBytes int, numbers []int, worked func(bytes int)) (_ []byte, err error) {
	e.packer.pace = worked
	defer func() { e.packer.pace, e.packer.zstdLost = nil, false }()
	rows := make([]int64, len(numbers))
	for i, number := range numbers {
		rows[i] = int64(number)
	}
	err = e.reader.read(block, textBytes, func(r *reader) {
		require(r.skip(Mark))
		all := r.count(textBytes)
		dst = appendCount(append(dst, Mark), len(rows))
		for _, c := range e.columns {
			unread := len(r.rest)
			dst = picker{r, &e.packer}.appendColumn(dst, c, all, rows)
			e.packer.worked((unread - len(r.rest)) / 4)
		}
		require(len(r.rest) == 0)
	})
	return dst, err
}

// picker packs some of the values that it reads. Those are given as picks: their places in a run, in ascending order.
type picker struct {
	*reader
	*packer
}

func (p picker) appendColumn(dst []byte, c schema.Column, n int, picks []int64) []byte {
	p.textScratch.reset()
	p.zstdRuns = 0
	emptyBatches := false
	p.scratch.reset()
	if c.Nullable {
		nulls := p.integers(n).next(n)
		picked := p.among(nulls, picks)
		picks, n, emptyBatches = p.placesOfValues(nulls, picks), p.count(n), mayFillABatch(picked)
		p.followSource()
		dst = appendCount(p.appendIntegers(dst, picked), len(picks))
	}
	switch c.Type {
	case schema.String, schema.JSON, schema.Bytes:
		start := len(dst)
		dst = p.appendStringRun(dst, n, picks)
		if emptyBatches && len(picks) > 0 && dst[start] == patternStrings {
			return p.asDictionary(dst, start, len(picks))
		}
		return dst
	case schema.Float64:
		dst = appendCount(dst, p.count(floatBits))
	case schema.Decimal, schema.UUID:
		dst = p.appendRun(dst, p.integers(n), picks)
	default:
	}
	return p.appendRun(dst, p.integers(n), picks)
}

// followSource has zstd tried only if the column has used it so far.
func (p picker) followSource() { p.zstdLost = p.zstdRuns == 0 }

// placesOfValues returns, for each of some rows that is not null, how many values come before its own.
func (p picker) placesOfValues(nulls, rows []int64) []int64 {
	places := p.scratch.take(len(rows))[:0]
	var values, next int64
	for _, row := range rows {
		for ; next < row; next++ {
			values += 1 - nulls[next]&1
		}
		if nulls[row] == 0 {
			places = append(places, values)
		}
	}
	return places
}

func requireWithin(picks []int64, n int) { require(len(picks) == 0 || picks[len(picks)-1] < int64(n)) }

func (p picker) among(values, picks []int64) []int64 {
	requireWithin(picks, len(values))
	picked := p.scratch.take(len(picks))
	for i, place := range picks {
		picked[i] = values[place]
	}
	return picked
}

// pick returns some integers of a run that has not been read yet. It joins the planes of no others, unless they are differences.
func (p picker) pick(run *integers, picks []int64) []int64 {
	p.followSource()
	n := len(run.planes[0])
	requireWithin(picks, n)
	if run.isDelta {
		return p.among(run.next(n), picks)
	}
	for i, plane := range run.planes[:run.width] {
		picked := p.textScratch.take(len(picks))
		for j, place := range picks {
			picked[j] = plane[place]
		}
		run.planes[i] = picked
	}
	return run.next(len(picks))
}

func (p picker) appendRun(dst []byte, run *integers, picks []int64) []byte {
	if run.dictionary != nil {
		return p.appendValues(dst, p.pick(run, picks))
	}
	return p.appendIntegers(dst, p.pick(run, picks))
}

// keepUsed returns the entries, of so many, that some indexes name. It makes those into indexes among just these.
func (p picker) keepUsed(indexes []int64, entries int) (used []int64) {
	places := p.scratch.take(entries)
	clear(places)
	for _, index := range indexes {
		require(uint64(index) < uint64(entries))
		places[index] = 1
	}
	used, count := p.scratch.take(entries), int64(0)
	for entry, isUsed := range places {
		used[count], places[entry] = int64(entry), count
		count += isUsed
	}
	for i, index := range indexes {
		indexes[i] = places[index]
	}
	return used[:count]
}

func (p picker) appendStringRun(dst []byte, n int, picks []int64) []byte {
	requireWithin(picks, n)
	if n == 0 {
		return dst
	}
	if !p.skip(dictionaryStrings) {
		if appendSome := p.distinctStrings(n); len(picks) > 0 {
			return appendSome(dst, picks)
		}
		return dst
	}
	size := p.count(n)
	appendSome, indexes := p.distinctStrings(size), p.pick(p.integers(n), picks)
	if len(picks) == 0 {
		return dst
	}
	used := p.keepUsed(indexes, size)
	return p.appendIntegers(appendSome(appendCount(append(dst, dictionaryStrings), len(used)), used), indexes)
}

// appendSome appends at least one string of a run that has been read. A dictionary's picks are known only after that.
type appendSome func(dst []byte, picks []int64) []byte

// distinctStrings reads n strings that are not in a dictionary.
func (p picker) distinctStrings(n int) appendSome {
	switch {
	case n > 0 && p.skip(patternStrings):
		return p.patternedStrings(n)
	case n > 0 && p.skip(wordStrings):
		return p.wordedStrings(n)
	}
	strings, _ := p.literal(n)
	return func(dst []byte, picks []int64) []byte {
		picked := p.newTexts(len(picks), len(strings.data)+strings.sharedLeft)
		for from := 0; len(picks) > 0; from += maxBatchRows {
			printed := strings.next(min(maxBatchRows, n-from))
			for ; len(picks) > 0 && int(picks[0]) < from+maxBatchRows; picks = picks[1:] {
				picked.add(printed.at(int(picks[0]) - from))
			}
		}
		p.followSource()
		return p.appendLiterally(dst, picked, zstdUse(p.zstdLost))
	}
}

func (p picker) patternedStrings(n int) appendSome {
	shape := pattern{template: p.take(p.count(maxPatternBytes)), letterCase: p.count(1)}
	var groups []*integers
	for range slices.Chunk(shape.holes(), numberDigits) {
		groups = append(groups, p.integers(n))
	}
	return func(dst []byte, picks []int64) []byte {
		dst = shape.appendTo(dst)
		for _, numbers := range groups {
			dst = p.appendRun(dst, numbers, picks)
		}
		return dst
	}
}

func (p picker) wordedStrings(n int) appendSome {
	strings, _ := p.words(n)
	return func(dst []byte, picks []int64) []byte {
		all := strings.counts.next(n)
		counts := p.among(all, picks)
		places := p.scratch.take(sum(counts, sum(all, len(strings.indexes.planes[0]))))[:0]
		var next, place int64
		for _, i := range picks {
			for ; next < i; next++ {
				place += all[next]
			}
			for word := range all[i] {
				places = append(places, place+word)
			}
		}
		indexes := p.pick(strings.indexes, places)
		used := p.keepUsed(indexes, len(strings.vocabulary))
		vocabulary := p.newTexts(len(used), len(used)*maxWordBytes)
		for _, i := range used {
			w := &strings.vocabulary[i]
			vocabulary.add(w[:w[maxWordBytes]])
		}
		dst = appendCount(append(dst, wordStrings), len(used))
		if len(used) > 0 {
			shared, total := p.sharedPrefixes(vocabulary)
			dst = p.appendPrefixed(dst, vocabulary, shared, total, sampled)
		}
		return p.appendIntegers(appendCount(p.appendIntegers(dst, counts), len(indexes)), indexes)
	}
}
