package delta

import (
	"math/bits"

	"github.com/zeebo/xxh3"
)

//	question = 'm' hot fields, dense, rows in a group, bytes of a row's hash, and then the hash of each whole group of the base's rows
//	reply    = a count of runs; for each the rows of the piece and the groups that it passes over, and the groups that follow in both;
//	           and for each row that is in no run, hashes of its key, its skeleton, and its line if lines are compared

// keyHashBytes is enough to tell a row from its neighbours. A false match costs only that row.
const keyHashBytes = 2

const mostHashBytes = 8

// groupHashBytes allows for each group to be sought at each row, and for one piece in some hundreds to be spoilt at worst.
func groupHashBytes(rows, groupRows int) int {
	const least = 4 // since the base may have far more rows than the piece
	return max((bits.Len(uint(rows))+bits.Len(uint(rows/max(groupRows, 1)))+8+7)/8, least)
}

// rowHashes has those of some rows. A group's is the sum of its lines', which are the skeletons' unless lines are compared.
type rowHashes struct {
	skeletons, lines []uint64
	scratch          []byte
}

func (h *rowHashes) reset() { h.skeletons, h.lines = h.skeletons[:0], h.lines[:0] }

func (h *rowHashes) add(s *strategy, line []byte, holes []hole) {
	skeleton := line
	if len(holes) > 0 {
		h.scratch = appendSkeleton(h.scratch[:0], line, holes)
		skeleton = h.scratch
	}
	hash := xxh3.Hash(skeleton)
	h.skeletons = append(h.skeletons, hash)
	if s.comparesLines() {
		hash = xxh3.Hash(line)
	}
	h.lines = append(h.lines, hash)
}

func (h *rowHashes) ofGroup(first, groupRows int) (sum uint64) {
	for _, hash := range h.lines[first:][:groupRows] {
		sum += hash
	}
	return sum
}

// MatchQuestion returns the second question.
func (p *Plan) MatchQuestion() []byte {
	p.hashes.reset()
	p.cut(func(line []byte, holes []hole) { p.hashes.add(&p.strategy, line, holes) })
	dense := 0
	if p.dense {
		dense = 1
	}
	q := appendCounts(appendFields([]byte{askMatches}, p.hot), dense, p.groupRows, p.hashBytes)
	width := groupHashBytes(p.outline.rows, p.groupRows)
	for group := range p.groups() {
		q = appendHash(q, p.hashes.ofGroup(group*p.groupRows, p.groupRows), width)
	}
	return q
}

func (p *Plan) groups() int {
	if p.groupRows == 0 {
		return 0
	}
	return p.old.len() / p.groupRows
}

func (p *Piece) matches(m *message) ([]byte, error) {
	const mostGroupRows = 256
	s := strategy{hot: p.readFields(m), dense: m.count(0, 1) == 1, groupRows: m.count(0, mostGroupRows), hashBytes: m.count(1, mostHashBytes)}
	width := groupHashBytes(p.len(), s.groupRows)
	groups := make(map[uint64]int, len(m.rest)/width)
	for group := 0; len(m.rest) > 0 && s.groupRows > 0; group++ {
		groups[m.hash(width)] = group
	}
	if err := m.end(); err != nil {
		return nil, err
	}

	hashes := rowHashes{skeletons: make([]uint64, 0, p.len()), lines: make([]uint64, 0, p.len())}
	keys := make([]uint32, p.len())
	p.cells = p.cellsFor(s.hot)
	for row := range keys {
		line := p.cut(row, s.hot)
		keys[row] = p.keyHash(line, p.cells)
		hashes.add(&s, line, p.holes)
	}

	var runs []int
	var others []byte
	for row, passed, next := 0, 0, 0; row < p.len(); {
		group, found := 0, false
		if len(groups) > 0 && row+s.groupRows <= p.len() {
			group, found = groups[shorten(hashes.ofGroup(row, s.groupRows), width)]
		}
		if !found || group < next {
			others = appendHash(appendHash(others, uint64(keys[row]), keyHashBytes), hashes.skeletons[row], s.hashBytes)
			if s.comparesLines() {
				others = appendHash(others, hashes.lines[row], s.hashBytes)
			}
			row, passed = row+1, passed+1
			continue
		}
		if len(runs) == 0 || passed > 0 || group > next {
			runs = append(runs, passed, group-next, 0)
		}
		runs[len(runs)-1]++
		row, passed, next = row+s.groupRows, 0, group+1
	}
	return append(appendCounts(appendCounts(nil, len(runs)/3), runs...), others...), nil
}

// TakeMatches reads the reply to [Plan.MatchQuestion], and decides what is wanted of each row.
func (p *Plan) TakeMatches(reply []byte) error {
	m, rows, matched := &message{rest: reply}, p.outline.rows, wantNothing
	if p.dense {
		matched = wantHot
	}
	p.wants, p.sources = resized(p.wants, rows), resized(p.sources, rows)
	var others, spare []int // the rows of the piece, and of the base, that are in no run
	row, old := 0, 0
	pass := func(toRow, toOld int) {
		for ; row < toRow; row++ {
			others = append(others, row)
		}
		for ; old < toOld; old++ {
			spare = append(spare, old)
		}
	}
	for range m.count(0, p.groups()) {
		pass(row+m.count(0, rows-row), old+p.groupRows*m.count(0, (p.old.len()-old)/p.groupRows))
		for range p.groupRows * m.count(0, min(rows-row, p.old.len()-old)/p.groupRows) {
			p.wants[row], p.sources[row] = matched, int32(old)
			row, old = row+1, old+1
		}
	}
	pass(rows, p.old.len())
	return p.matchOthers(m, others, spare, matched)
}

// matchOthers pairs rows of the piece with spare ones by their keys.
func (p *Plan) matchOthers(m *message, others, spare []int, matched want) error {
	theirs, ours := make([]uint64, len(others)), make([]uint64, len(spare))
	skeletons, lines := make([]uint64, len(others)), make([]uint64, len(others))
	for i := range others {
		theirs[i], skeletons[i] = m.hash(keyHashBytes), m.hash(p.hashBytes)
		if p.comparesLines() {
			lines[i] = m.hash(p.hashBytes)
		}
	}
	for i, old := range spare {
		ours[i] = shorten(uint64(p.keys[old]), keyHashBytes)
	}
	byKey := matcher{hashes: ours}
	for i, row := range others {
		p.wants[row] = wantWhole
		found, ok := byKey.take(theirs[i:])
		if !ok {
			continue
		}
		old := spare[found]
		p.sources[row] = int32(old)
		switch {
		case skeletons[i] != shorten(p.hashes.skeletons[old], p.hashBytes):
			if p.chunkBytes > 0 {
				p.wants[row] = wantRepair
			}
		case p.comparesLines() && lines[i] != shorten(p.hashes.lines[old], p.hashBytes):
			p.wants[row] = wantHot
		default:
			p.wants[row] = matched
		}
	}
	return m.end()
}
