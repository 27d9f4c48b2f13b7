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

// patterned is a source of strings that have a pattern.
type patterned struct {
	grid       // whose template is the pattern's between its margins
	letterCase int
	groups     []digitGroup
	digits     []byte // one group's, for a batch
}

// digitGroup is the digits that one run of integers gives.
type digitGroup struct {
	numbers *integers
	moves   []move
}

// move puts up to eight of a group's sixteen digits into a cell, and the template's bytes after them to make eight.
// Where those are holes, a later move fills them.
type move struct {
	from, to int
	mask     uint64 // has ones in the bytes that are digits
}

func (r *reader) pattern(n int, m margins) (_ source, alphabet []byte) {
	p := pattern{template: r.take(r.count(maxPatternBytes)), letterCase: r.count(1)}
	r.spendOnStrings(n * len(p.template))
	cell := padded(string(slices.Concat(m.left, p.template, m.right)))
	s := &patterned{grid: grid{template: cell, stride: len(cell) + moveBytes}, letterCase: p.letterCase} // so that no move reaches the next cell
	for holes := range slices.Chunk(p.holes(), numberDigits) {
		g := digitGroup{numbers: r.integers(n)}
		for i, place := range holes {
			from := numberDigits - len(holes) + i
			if i == 0 || place != holes[i-1]+1 || from-g.moves[len(g.moves)-1].from == 8 {
				g.moves = append(g.moves, move{from: from, to: len(m.left) + place})
			}
			last := &g.moves[len(g.moves)-1]
			last.mask = last.mask<<8 | 0xff
		}
		s.groups = append(s.groups, g)
	}
	return s, slices.DeleteFunc(append([]byte(hexDigits[p.letterCase]), p.template...), func(b byte) bool { return b == 0 })
}

func (s *patterned) print(out *cells, n int) {
	data, stride := s.prepare(out, n), s.stride
	if n == 0 { // a batch of nulls
		return
	}
	for i := range out.spans {
		out.spans[i] = span{uint32(i * stride), uint32(i*stride + len(s.template))}
	}
	s.digits = slices.Grow(s.digits[:0], n*numberDigits+moveBytes)[:n*numberDigits+moveBytes]
	for _, g := range s.groups {
		putDigits(s.digits, g.numbers.next(n), &digitPairs[s.letterCase])
		for _, m := range g.moves {
			moveDigits(data[m.to:], stride, s.digits[m.from:], m.mask, binary.LittleEndian.Uint64(s.template[m.to:m.to+moveBytes]))
		}
	}
}

func putDigits(digits []byte, numbers []int64, pairs *schema.HexPairs) {
	for i, number := range numbers {
		to := (*[numberDigits]byte)(digits[i*numberDigits : i*numberDigits+numberDigits])
		binary.LittleEndian.PutUint64(to[:], pairs.EightDigits(uint32(number>>32)))
		binary.LittleEndian.PutUint64(to[8:], pairs.EightDigits(uint32(number)))
	}
}

// moveDigits makes one move for every cell of a batch.
//
//go:noinline
func moveDigits(cells []byte, stride int, digits []byte, mask, template uint64) {
	for from, to := 0, 0; from+8 < len(digits); from, to = from+numberDigits, to+stride {
		binary.LittleEndian.PutUint64(cells[to:to+8], binary.LittleEndian.Uint64(digits[from:from+8])&mask|template)
	}
}
