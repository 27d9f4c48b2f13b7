package delta

import (
	"cmp"
	"math"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/quarrytide/tidemark/internal/format/schema"
)

//	outline = 'o' head, fields, the mean length of each, sample...
//	head    = first key, last key, rows, the whole piece's bytes on the wire
//	sample  = a hash of the row's key (4), and for each field a hash (1) of its value, and of both ends of that if the field is long
//
// The fields are every column, each followed by the members that it often has. A column's own hash leaves those out.

const (
	// The samples take about one part in sampleShare of the whole piece's bytes on the wire.
	sampleShare               = 350
	leastSamples, mostSamples = 6, 64
	sampleKeyBytes            = 4
	// The ends of a long value show whether it has changed in some stretch, or all through.
	longBytes, endBytes = 128, 24
	// maxRows is more than any piece has.
	maxRows = 1 << 24
)

// OutlineQuestion asks for a piece's outline.
func OutlineQuestion() []byte { return []byte{askOutline} }

// Outline describes a piece that has at least one row.
type Outline struct {
	FirstKey, LastKey []byte // encoded primary keys
	WholeBytes        int    // that the piece takes on the wire
	rows              int
	fields            []field
	lengths           []int
	samples           []byte
	changes           []byte // the rest of a reply from history
}

func (o *Outline) appendHead(kind byte) []byte {
	return appendCounts(appendString(appendString([]byte{kind}, o.FirstKey), o.LastKey), o.rows, o.WholeBytes)
}

// probeCount returns how many hashes a sample has of a field.
func probeCount(length int) int {
	if length >= longBytes {
		return 3
	}
	return 1
}

func (o *Outline) sampleBytes() int {
	n := sampleKeyBytes
	for _, length := range o.lengths {
		n += probeCount(length)
	}
	return n
}

// appendProbes appends the hashes of a line's fields.
func (l *Layout) appendProbes(dst []byte, o *Outline, line []byte, cells []span) []byte {
	var holes []hole
	var rest []byte
	for i, f := range o.fields {
		at, _ := l.locate(&f, line, cells)
		value := at.in(line)
		own, members := value, 0
		for !f.isMember() && i+1+members < len(o.fields) && o.fields[i+1+members].isMember() {
			members++
		}
		if members > 0 {
			holes = l.appendHoles(holes[:0], o.fields[i+1:][:members], line, cells)
			rest = appendSkeleton(rest[:0], line[:at.end], holes)
			own = rest[min(int(at.start), len(rest)):]
		}
		dst = append(dst, byte(xxh3.Hash(own)))
		if n := min(endBytes, len(value)); probeCount(o.lengths[i]) > 1 {
			dst = append(dst, byte(xxh3.Hash(value[:n])), byte(xxh3.Hash(value[len(value)-n:])))
		}
	}
	return dst
}

// sample is a line and its cells.
type sample struct {
	line  []byte
	cells []span
}

// samples returns up to so many rows, of which any first few are spread evenly, and in no regular pattern that changes could have too.
func (p *Piece) samples(count int) (all []sample) {
	var taken []int
	for i := 1; i <= count; i++ {
		_, share := math.Modf(float64(i) * math.Phi)
		if row := int(share * float64(p.len())); !slices.Contains(taken, row) {
			s := sample{p.at(row), make([]span, len(p.columns))}
			p.split(s.cells, s.line)
			all, taken = append(all, s), append(taken, row)
		}
	}
	return all
}

// commonFields returns the columns, and the members that a quarter of some rows have.
func (l *Layout) commonFields(samples []sample) (fields []field) {
	counts, members := map[field]int{}, 0
	for column := range l.columns {
		fields = append(fields, field{column: column})
		for _, s := range samples {
			for _, f := range l.members(column, s.cells[column].in(s.line)) {
				counts[f]++
				if counts[f] == len(samples)/4+1 && members < maxMembers {
					fields, members = append(fields, f), members+1
				}
			}
		}
	}
	return fields
}

// outline takes as many samples as suit a piece of so many bytes on the wire.
func (p *Piece) outline(suitedBytes int) ([]byte, error) {
	const describing = 16 // the samples that say which fields there are
	keys := newOrigin(p.Layout)
	first, firstErr := keys.keyOf(p.at(0))
	last, lastErr := keys.keyOf(p.at(p.len() - 1))
	if err := cmp.Or(firstErr, lastErr); err != nil {
		return nil, err
	}
	samples := p.samples(mostSamples)
	some := samples[:min(describing, len(samples))]
	o := Outline{FirstKey: first, LastKey: last, rows: p.len(), WholeBytes: p.wholeBytes, fields: p.commonFields(some)}
	for _, f := range o.fields {
		total := 0
		for _, s := range some {
			value, _ := p.locate(&f, s.line, s.cells)
			total += len(value.in(s.line))
		}
		o.lengths = append(o.lengths, (total+len(some)-1)/len(some))
	}
	out := appendCounts(appendFields(o.appendHead(replyOutline), o.fields), o.lengths...)
	for _, s := range samples[:min(max(suitedBytes/sampleShare/o.sampleBytes(), leastSamples), len(samples))] {
		out = p.appendProbes(appendHash(out, uint64(p.keyHash(s.line, s.cells)), sampleKeyBytes), &o, s.line, s.cells)
		p.worked(len(s.line))
	}
	return out, nil
}

// ReadOutline reads the reply to the first question for a piece of textBytes. The outline keeps none of its memory.
func (l *Layout) ReadOutline(reply []byte, textBytes int) (*Outline, error) {
	m := message{rest: slices.Clone(reply)}
	kind := m.hash(1)
	o := &Outline{FirstKey: m.string(), LastKey: m.string(), rows: m.count(1, min(textBytes, maxRows)), WholeBytes: m.count(1, math.MaxInt32)}
	if kind == replyHistory && len(m.rest) > 0 {
		o.changes = m.rest
		return o, nil
	}
	m.require(kind == replyOutline)
	o.fields = l.readFields(&m)
	for range o.fields {
		o.lengths = append(o.lengths, m.count(0, 8*schema.MaxRowBytes))
	}
	count := len(m.rest) / o.sampleBytes()
	m.require(0 < count && count <= mostSamples)
	o.samples = m.take(count * o.sampleBytes())
	return o, m.end()
}
