package delta

import "sync"

// Plan is the client's side of a comparison. Its methods are called in the order of the questions. It is not safe for concurrent use.
type Plan struct {
	*Layout
	strategy
	outline   *Outline
	textBytes int
	worked    func(bytes int) // as for a [Piece], since a node may follow a plan too

	// These are of the base's rows between the piece's keys.
	old      rows
	keys     []uint32
	holes    []hole
	holeEnds []int32
	hashes   rowHashes
	chunks   chunks

	// These are of the piece's rows.
	wants   []want
	sources []int32 // the row of the base, unless the whole row is wanted
}

var sparePlans = sync.Pool{New: func() any { return new(Plan) }}

// NewPlan compares the outline of a piece of textBytes with what [Base.AppendRows] gave for its keys. It may be called while the base is being read.
// The caller releases the plan, and leaves old alone until then.
func (b *Base) NewPlan(o *Outline, textBytes int, old []byte) *Plan {
	p := b.newPlan(o, textBytes, old, func(int) {})
	p.strategy = p.weighSamples(1).choose()
	return p
}

// newPlan returns one that lacks its strategy.
func (b *Base) newPlan(o *Outline, textBytes int, old []byte, worked func(bytes int)) *Plan {
	cells := b.cellsFor(nil)
	return b.bind(o, textBytes, old, worked, func(p *Plan, line []byte) {
		p.split(cells, line)
		p.keys = append(p.keys, p.keyHash(line, cells))
		worked(len(line) / 32)
	})
}

// bind returns a plan that has the base's rows. It shows each to use as it finds it.
func (b *Base) bind(o *Outline, textBytes int, old []byte, worked func(bytes int), use func(p *Plan, line []byte)) *Plan {
	p := sparePlans.Get().(*Plan)
	p.Layout, p.outline, p.textBytes, p.worked, p.keys = b.Layout, o, textBytes, worked, p.keys[:0]
	p.old = rows{text: b.conform(old, MostBaseBytes(textBytes)), ends: p.old.ends[:0]}
	for p.old.len() < mostRowsFactor*o.rows+1<<10 && p.old.extend(b.format) {
		use(p, p.old.at(p.old.len()-1))
	}
	return p
}

// mostRowsFactor bounds a plan's memory where a base has far more rows than the piece, or lines that are no rows.
const mostRowsFactor = 8

// MostBaseBytes returns how much of a base is worth comparing with a piece of textBytes.
func MostBaseBytes(textBytes int) int { return 2*textBytes + 8<<20 }

// Worthwhile reports whether the questions and their replies are likely to be clearly shorter than the whole piece.
func (p *Plan) Worthwhile() bool {
	return p.rowCost*float64(p.outline.rows) < worthwhile*float64(p.outline.WholeBytes)
}

// Release lets the plan's memory be used for another.
func (p *Plan) Release() {
	p.old.text, p.outline, p.worked = nil, nil, nil
	sparePlans.Put(p)
}

// cut finds the holes of each row of the base, and then shows that row to use.
func (p *Plan) cut(use func(line []byte, holes []hole)) {
	p.holes, p.holeEnds = p.holes[:0], append(p.holeEnds[:0], 0)
	cells := p.cellsFor(p.hot)
	for row := range p.old.len() {
		line := p.old.at(row)
		if len(p.hot) > 0 {
			p.split(cells, line)
			p.holes = p.appendHoles(p.holes, p.hot, line, cells)
		}
		p.holeEnds = append(p.holeEnds, int32(len(p.holes)))
		use(line, p.holesOf(row))
		p.worked(passCost(line, p.hot))
	}
}

func (p *Plan) holesOf(row int) []hole { return p.holes[p.holeEnds[row]:p.holeEnds[row+1]] }
