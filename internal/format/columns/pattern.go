package columns

import (
	"encoding/binary"
	"slices"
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

// digitPairs gives each case's two digits of a byte, in the order in which a little-endian store writes them.
var digitPairs = func() (pairs [2][256]uint16) {
	for letterCase, digits := range hexDigits {
		for b := range 256 {
			pairs[letterCase][b] = uint16(digits[b>>4]) | uint16(digits[b&15])<<8
		}
	}
	return pairs
}()

// patterned is a source of strings that have a pattern.
type patterned struct {
	cell       []byte // the template between its margins; padded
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
	s := &patterned{cell: padded(string(slices.Concat(m.left, p.template, m.right))), letterCase: p.letterCase}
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
	const wordBytes = 8
	stride := len(s.cell) + wordBytes // so that no move reaches the next cell
	data := out.prepare(n, n*stride)
	if n == 0 { // a batch of nulls
		return
	}
	for i := range out.spans {
		out.spans[i] = span{uint32(i * stride), uint32(put(data, i*stride, s.cell))}
	}
	s.digits = slices.Grow(s.digits[:0], n*numberDigits+wordBytes)[:n*numberDigits+wordBytes]
	for _, g := range s.groups {
		putDigits(s.digits, g.numbers.next(n), &digitPairs[s.letterCase])
		for _, m := range g.moves {
			moveDigits(data[m.to:], stride, s.digits[m.from:], m.mask, binary.LittleEndian.Uint64(s.cell[m.to:m.to+wordBytes]))
		}
	}
}

func putDigits(digits []byte, numbers []int64, pairs *[256]uint16) {
	for i, number := range numbers {
		to := (*[numberDigits]byte)(digits[i*numberDigits:])
		binary.LittleEndian.PutUint64(to[:], eightDigits(pairs, uint32(number>>32)))
		binary.LittleEndian.PutUint64(to[8:], eightDigits(pairs, uint32(number)))
	}
}

// moveDigits makes one move for every cell of a batch.
func moveDigits(cells []byte, stride int, digits []byte, mask, template uint64) {
	for from, to := 0, 0; from+8 < len(digits); from, to = from+numberDigits, to+stride {
		binary.LittleEndian.PutUint64(cells[to:to+8], binary.LittleEndian.Uint64(digits[from:from+8])&mask|template)
	}
}

func eightDigits(pairs *[256]uint16, n uint32) uint64 {
	return uint64(pairs[n>>24]) | uint64(pairs[byte(n>>16)])<<16 | uint64(pairs[byte(n>>8)])<<32 | uint64(pairs[byte(n)])<<48
}
