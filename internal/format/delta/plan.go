package delta

import "sync"

// Plan is the client's side of a comparison. Its methods are called in the order of the questions. It is not safe for concurrent use.
type Plan struct {
	*Layout
	strategy
	outline   *Outline
	textBytes int

	// These are of the base's rows between the piece's keys.
	old      rows
	cells    []span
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
	p := sparePlans.Get().(*Plan)
	p.Layout, p.outline, p.textBytes = b.Layout, o, textBytes
	p.old.set(b.format, b.conform(old, MostBaseBytes(textBytes)))
	if most := mostRowsFactor*o.rows + 1<<10; p.old.len() > most {
		p.old.ends = p.old.ends[:most]
	}
	p.cells, p.keys = resized(p.cells, p.old.len()*len(p.columns)), resized(p.keys, p.old.len())
	for row := range p.keys {
		p.split(p.cellsOf(row), p.old.at(row))
		p.keys[row] = p.keyHash(p.old.at(row), p.cellsOf(row))
	}
	p.strategy = p.weighSamples(textBytes).choose()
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
	p.old.text, p.outline = nil, nil
	sparePlans.Put(p)
}

func (p *Plan) cellsOf(row int) []span { return p.cells[row*len(p.columns):][:len(p.columns)] }

func (p *Plan) findHoles() {
	p.holes, p.holeEnds = p.holes[:0], append(p.holeEnds[:0], 0)
	for row := range p.old.len() {
		p.holes = p.appendHoles(p.holes, p.hot, p.old.at(row), p.cellsOf(row))
		p.holeEnds = append(p.holeEnds, int32(len(p.holes)))
	}
}

func (p *Plan) holesOf(row int) []hole { return p.holes[p.holeEnds[row]:p.holeEnds[row+1]] }
