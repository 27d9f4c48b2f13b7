package delta

import (
	"math"
	"slices"
)

const (
	// worthwhile is the share of the whole piece's bytes above which a comparison is not worth its round trips.
	worthwhile = 0.85
	// literalCost is the factor by which a stretch of a skeleton takes more bytes than its cells do in their columns.
	literalCost = 1.5
	// spoiltChunks is how many chunks are lost around a change, on average. The longer a chunk, the likelier it is to be hit.
	spoiltChunks = 1.5
)

// strategy is how a client goes about one piece. It follows from the piece and the base alone, so clients with one base ask the same questions.
type strategy struct {
	hot []field
	// dense says that the hot fields are fetched for every row, and that groups are compared by their skeletons.
	dense     bool
	groupRows int // 0 if so many rows differ that groups would seldom be found
	hashBytes int // of a row's skeleton, and of its line
	// chunkBytes is the mean length of a chunk, or 0 if a row whose skeleton differs is better fetched whole.
	chunkBytes int
	rowCost    float64 // the bytes on the wire that it is expected to take for each row
}

// comparesLines reports whether rows are compared with their hot fields, as well as without.
func (s *strategy) comparesLines() bool { return !s.dense && len(s.hot) > 0 }

// change is a field that differs in a sampled row, and about how many of its bytes do.
type change struct{ field, bytes int }

// evidence is what the samples show. Its costs are bytes on the wire.
type evidence struct {
	*Outline
	found   [][]change // for each sampled row that the base has
	missing int
	gone    float64 // the base's rows that the piece must lack, for each that it has

	rowCost, byteCost float64 // of a whole row, and of one byte of its values
	hashCost          float64
	lineBytes         float64
	chunkBytes        int
}

// weighSamples is given what a byte of a hash costs, which is nothing unless it crosses the link.
func (p *Plan) weighSamples(hashCost float64) *evidence {
	o := p.outline
	e := &evidence{Outline: o, hashCost: hashCost, rowCost: float64(o.WholeBytes) / float64(o.rows), lineBytes: float64(p.textBytes) / float64(o.rows)}
	e.gone = float64(max(p.old.len()-o.rows, 0)) / float64(o.rows)
	valueBytes := 1
	for i, f := range o.fields {
		if !f.isMember() {
			valueBytes += o.lengths[i]
		}
	}
	e.byteCost = e.rowCost / float64(valueBytes)
	// This length makes the chunks' hashes cost as much as what is lost around two changes.
	e.chunkBytes = int(min(max(math.Sqrt(e.lineBytes*hashCost*chunkHashBytes/(2*spoiltChunks*e.literalByteCost())), leastChunkBytes), mostChunkBytes))

	var ours []byte
	cells := make([]span, len(p.columns))
	for theirs := range slices.Chunk(o.samples, o.sampleBytes()) {
		row := slices.Index(p.keys, uint32((&message{rest: theirs}).hash(sampleKeyBytes)))
		if row < 0 {
			e.missing++
			continue
		}
		p.split(cells, p.old.at(row))
		ours = p.appendProbes(ours[:0], o, p.old.at(row), cells)
		e.found = append(e.found, e.changes(ours, theirs[sampleKeyBytes:]))
	}
	return e
}

func (e *evidence) literalByteCost() float64 { return literalCost * e.rowCost / e.lineBytes }

func (e *evidence) changes(ours, theirs []byte) (all []change) {
	for i, length := range e.lengths {
		n := probeCount(length)
		switch {
		case ours[0] == theirs[0]:
		case n > 1 && (ours[1] == theirs[1] || ours[2] == theirs[2]):
			all = append(all, change{i, min(e.chunkBytes/2, length)})
		default:
			all = append(all, change{i, length})
		}
		ours, theirs = ours[n:], theirs[n:]
	}
	return all
}

// choose returns the cheapest of a few strategies. In each, those fields are hot of which some share changes when their row does.
func (e *evidence) choose() strategy {
	changedBytes, changedRows := make([]float64, len(e.fields)), 0.0
	for _, changes := range e.found {
		changedRows += float64(min(len(changes), 1))
		for _, c := range changes {
			changedBytes[c.field] += float64(c.bytes + 1)
		}
	}
	best := strategy{rowCost: math.Inf(1)}
	for _, share := range []float64{1, 0.75, 0.5, 0.3, 0.15, 0.07, 0} {
		var hot []field
		covered, hotColumn, hotCost := make([]bool, len(e.fields)), -1, 0.0
		for i, f := range e.fields {
			if f.column != hotColumn && changedBytes[i] > share*changedRows*float64(e.lengths[i]+1) {
				hot, covered[i], hotCost = append(hot, f), true, hotCost+e.byteCost*float64(e.lengths[i])
				if !f.isMember() {
					hotColumn = f.column
				}
			}
			covered[i] = covered[i] || f.column == hotColumn
		}
		for _, dense := range []bool{false, true} {
			if s := e.price(strategy{hot: hot, dense: dense && len(hot) > 0}, covered, hotCost); s.rowCost < best.rowCost {
				best = s
			}
		}
	}
	return best
}

// price completes a strategy, given which fields its hot ones cover, and what they cost in a row.
func (e *evidence) price(s strategy, covered []bool, hotCost float64) strategy {
	const scriptCost = 4
	// Half a row more than the samples show allows for what they miss.
	cost, differing, mismatched := float64(e.missing)*e.rowCost, 0.5, 0.5+float64(e.missing)
	leastRepair := hotCost + scriptCost + e.hashCost*chunkHashBytes*e.lineBytes/float64(e.chunkBytes)
	around := spoiltChunks * float64(e.chunkBytes) * e.literalByteCost()
	repairs, saving := 0.0, (e.rowCost-leastRepair-2*around)/2
	for _, changes := range e.found {
		repair := 0.0
		for _, c := range changes {
			if !covered[c.field] {
				repair += around + literalCost*e.byteCost*float64(c.bytes)
			}
		}
		switch {
		case repair > 0:
			repairs, saving = repairs+1, saving+e.rowCost-leastRepair-min(repair, e.rowCost)
		case s.dense:
			cost += hotCost
			continue
		case len(changes) > 0:
			cost += hotCost
		default:
			continue
		}
		differing, mismatched = differing+1, mismatched+1
	}
	cost += repairs * e.rowCost
	if saving > 0 {
		s.chunkBytes, cost = e.chunkBytes, cost-saving*repairs/(repairs+0.5)
	}
	samples := float64(len(e.found) + e.missing)
	s.rowCost = cost/samples + e.hashCost*e.priceHashes(&s, differing/(samples+1), min(mismatched/(samples+1)+e.gone, 1))
	return s
}

// priceHashes sets the sizes of groups and hashes, and returns what those cost for each row. It is given the shares of rows that
// are in the base with another hash, and that spoil a group. A false match costs the whole piece.
func (e *evidence) priceHashes(s *strategy, differing, mismatched float64) float64 {
	best := math.Inf(1)
	for _, hashBytes := range []int{2, 3, 4} {
		rowHashes := float64(keyHashBytes + hashBytes)
		if s.comparesLines() {
			rowHashes += float64(hashBytes)
		}
		risk := differing * float64(e.rows) / math.Pow(256, float64(hashBytes)) * e.rowCost
		for _, groupRows := range []int{0, 2, 3, 4, 6, 8, 12, 16, 24, 32} {
			cost := risk + rowHashes
			if size := float64(groupRows); size > 0 {
				cost = risk + float64(groupHashBytes(e.rows, groupRows))/size + (1-math.Pow(1-mismatched, size))*(rowHashes+1/size)
			}
			if cost < best {
				best, s.groupRows, s.hashBytes = cost, groupRows, hashBytes
			}
		}
	}
	return best
}
