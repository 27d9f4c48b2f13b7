package recordsum

import (
	"bytes"
	"cmp"
	"maps"
	"math/big"
	"slices"
)

// mostChoices is how many versions in one lane may be in question. The 128 bits
// that are left over are the check: a wrong choice matches the sum once in 2¹²⁸ tries.
const mostChoices = 8*laneBytes - 128

// Source says where a version was found. The higher it is, the likelier that the record has changed at about the time of the sum.
type Source uint8

// The sources.
const (
	Current  Source = iota // the newest that some copy can read
	Replaced               // an older one
	Replayed               // a guess at what an entry of a log writes
)

// Clue is a version that a record may have had. A wrong one does no harm.
type Clue struct {
	Key    string
	Value  []byte // empty for a deletion
	Source Source
}

// Puzzle gathers clues, by key.
type Puzzle map[string]*versions

type versions struct {
	values    [][]byte
	current   []byte // the first that was found as such
	suspicion Source
}

// Add takes a clue.
func (p Puzzle) Add(c Clue) {
	v := p[c.Key]
	if v == nil {
		v = new(versions)
		p[c.Key] = v
	}
	if len(c.Value) > 0 && !slices.ContainsFunc(v.values, func(known []byte) bool { return bytes.Equal(known, c.Value) }) {
		v.values = append(v.values, c.Value)
	}
	if v.current == nil && c.Source == Current && len(c.Value) > 0 {
		v.current = c.Value
	}
	if v.suspicion = max(v.suspicion, c.Source); len(v.values) > 1 {
		v.suspicion = max(v.suspicion, Replaced)
	}
}

// choice is a version, and whether it is taken to be among the records.
type choice struct {
	key   string
	value []byte
	taken bool
}

// Solve returns the records that have a sum, or false if the clues lack one. It starts from the newest
// versions that the sum's own copy can read, and takes those as right for the keys of which it has no clue.
func (p Puzzle) Solve(sum Sum, readable map[string][]byte) (map[string][]byte, bool) {
	records, mismatch := maps.Clone(readable), slices.Clone(sum)
	for key, value := range readable {
		if p[key] == nil {
			mismatch.toggle(key, value)
			continue
		}
		p.Add(Clue{key, value, Current})
		p[key].current = value
		delete(records, key)
	}
	var choices [lanes][]choice
	for key, v := range p {
		mismatch.toggle(key, v.current)
		lane, _ := hash(key, nil)
		for _, value := range v.values {
			choices[lane] = append(choices[lane], choice{key, value, bytes.Equal(value, v.current)})
		}
	}
	for lane, all := range choices {
		slices.SortStableFunc(all, func(a, b choice) int {
			return cmp.Or(cmp.Compare(p[b.key].suspicion, p[a.key].suspicion), cmp.Compare(a.key, b.key))
		})
		if !correct(all[:min(len(all), mostChoices)], mismatch.lane(lane)) {
			return nil, false
		}
		for _, c := range all {
			if c.taken {
				records[c.key] = c.value
			}
		}
	}
	return records, sum.matches(records)
}

func (s Sum) matches(records map[string][]byte) bool {
	found := make(Sum, len(s))
	for key, value := range records {
		found.toggle(key, value)
	}
	return bytes.Equal(found, s)
}

// correct reverses the choices whose hashes make up a mismatch, if there are such. This is Gaussian
// elimination over the field of two elements. The low bits of a row say which hashes its high bits are the sum of.
func correct(choices []choice, mismatch []byte) bool {
	low, pivots := len(choices), map[int]*big.Int{}
	rowOf := func(bits []byte) *big.Int { return new(big.Int).Lsh(new(big.Int).SetBytes(bits), uint(low)) }
	reduce := func(row *big.Int) *big.Int {
		for pivots[row.BitLen()] != nil {
			row.Xor(row, pivots[row.BitLen()])
		}
		return row
	}
	for i, c := range choices {
		_, bits := hash(c.key, c.value)
		row := rowOf(bits)
		if reduce(row.SetBit(row, i, 1)).BitLen() <= low { // two answers would fit, which takes records that were made for it
			return false
		}
		pivots[row.BitLen()] = row
	}
	wrong := reduce(rowOf(mismatch))
	for i := range choices {
		choices[i].taken = choices[i].taken != (wrong.Bit(i) == 1)
	}
	return wrong.BitLen() <= low
}
