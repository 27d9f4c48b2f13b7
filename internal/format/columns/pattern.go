package columns

import (
	"encoding/binary"
	"slices"

	"github.com/quarrytide/tidemark/internal/format/schema"
)

// Identifiers, such as UUIDs, hashes and numbered names, have one length and differ only in some hexadecimal digits.
//
//	pattern = length template case integers...
//
// The template has a zero byte in the place of each digit that varies, and case is 1 if letters among those are capitals.
// A string's digits, sixteen at a time, make numbers. The last may have fewer. There is a run of integers for each of those numbers.
const (
	maxPatternBytes = 128
	numberDigits    = 16
	moveBytes       = 8
)

var hexDigits = [2]string{"0123456789abcdef", "0123456789ABCDEF"}

type pattern struct {
	template   []byte
	letterCase int
}

// holes returns the places of the digits that vary.
func (p pattern) holes() (places []int) {
	for i, b := range p.template {
		if b == 0 {
			places = append(places, i)
		}
	}
	return places
}

var digitPairs = [2]schema.HexPairs{schema.NewHexPairs(hexDigits[0]), schema.NewHexPairs(hexDigits[1])}

// patterned is a run of strings that have a pattern. If they need no escapes, it is also their source.
type patterned struct {
	cell       constant // the template, between any margins
	right      int      // the length of the right margin
	out        *cells
	ends       []uint32
	letterCase int
	groups     []digitGroup
	digits     []digitText // one group's, for a batch
}

// digitGroup is the digits that one run of integers gives.
type digitGroup struct {
	numbers *integers
	moves   []move
}

// move puts up to eight of a group's sixteen digits into a cell, and the template's bytes after them to make eight.
// Where those are holes, a later move fills them.
type move struct {
	from int
	back int    // how far from the template's end they go
	mask uint64 // has ones in the bytes that are digits
}

func (r *reader) pattern(n int) (_ *patterned, alphabet []byte) {
	p := pattern{template: r.take(r.count(maxPatternBytes)), letterCase: r.count(1)}
	require(len(p.template) > 0)
	r.spendOnStrings(n * len(p.template))
	s := &patterned{cell: padded(string(p.template)), out: r.newCells(), letterCase: p.letterCase}
	for holes := range slices.Chunk(p.holes(), numberDigits) {
		g := digitGroup{numbers: r.integers(n)}
		for i, place := range holes {
			from := numberDigits - len(holes) + i
			if i == 0 || place != holes[i-1]+1 || from-g.moves[len(g.moves)-1].from == 8 {
				g.moves = append(g.moves, move{from: from, back: len(p.template) - place})
			}
			last := &g.moves[len(g.moves)-1]
			last.mask = last.mask<<8 | 0xff
		}
		s.groups = append(s.groups, g)
	}
	return s, slices.DeleteFunc(append([]byte(hexDigits[p.letterCase]), p.template...), func(b byte) bool { return b == 0 })
}

func (s *patterned) between(m *schema.Margins) source {
	sheet := schema.Sheet{Data: make([]byte, m.Len()+len(s.cell)+schema.SheetSlack), Ends: []uint32{0}}
	(&copied{margins: m, batch: &cells{s.cell, []span{{0, uint32(len(s.cell))}}}, longest: len(s.cell)}).put(sheet)
	s.cell, s.right = sheet.Data[:sheet.Ends[0]], m.Len()-m.LeftLen()
	return s
}

func (s *patterned) next(n int) *cells {
	stride := len(s.cell) + moveBytes // so that no move reaches the next string
	*s.out, s.ends = cells{resized(s.out.data, n*stride+slack), resized(s.out.spans, n)}, resized(s.ends, n)
	for i := range s.ends {
		s.ends[i] = uint32(put(s.out.data, i*stride, s.cell))
		s.out.spans[i] = span{uint32(i * stride), s.ends[i]}
	}
	s.fillHoles(schema.Sheet{Data: s.out.data, Ends: s.ends})
	return s.out
}

func (s *patterned) load([]uint16, []int) int { return len(s.cell) }

func (s *patterned) put(sheet schema.Sheet) {
	s.cell.put(sheet)
	s.fillHoles(sheet)
}

// fillHoles is given lines that end with s.cell.
func (s *patterned) fillHoles(sheet schema.Sheet) {
	n := len(sheet.Ends)
	s.digits = resized(s.digits, n)
	for _, g := range s.groups {
		putDigits(s.digits, g.numbers.next(n), &digitPairs[s.letterCase])
		for _, m := range g.moves {
			back := m.back + s.right
			moveDigits(sheet.Data, sheet.Ends, uint32(back), s.digits, m.from, m.mask, binary.LittleEndian.Uint64(s.cell[len(s.cell)-back:][:moveBytes]))
		}
	}
}

// digitText is a number's digits, and room for a move to read past them.
type digitText [numberDigits + moveBytes]byte

func putDigits(digits []digitText, numbers []int64, pairs *schema.HexPairs) {
	order := binary.LittleEndian
	for i, n := range numbers[:len(digits)] {
		to := &digits[i]
		order.PutUint16(to[0:], pairs[byte(n>>56)])
		order.PutUint16(to[2:], pairs[byte(n>>48)])
		order.PutUint16(to[4:], pairs[byte(n>>40)])
		order.PutUint16(to[6:], pairs[byte(n>>32)])
		order.PutUint16(to[8:], pairs[byte(n>>24)])
		order.PutUint16(to[10:], pairs[byte(n>>16)])
		order.PutUint16(to[12:], pairs[byte(n>>8)])
		order.PutUint16(to[14:], pairs[byte(n)])
	}
}

// moveDigits makes one move for every cell of a batch.
//
//go:noinline
func moveDigits(sheet []byte, ends []uint32, back uint32, digits []digitText, from int, mask, template uint64) {
	digits, from = digits[:len(ends)], from&(numberDigits-1)
	for i, end := range ends {
		to := int(end - back)
		binary.LittleEndian.PutUint64(sheet[to:to+8:to+8], binary.LittleEndian.Uint64(digits[i][from:from+8:from+8])&mask|template)
	}
}
