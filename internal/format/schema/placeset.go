package schema

import "bytes"

// PlaceSet has some places of a stored row, as one bit each, from the lowest of the first byte on. Its last byte is not zero.
type PlaceSet []byte

// Has reports whether a place is in the set.
func (s PlaceSet) Has(place int) bool { return place/8 < len(s) && s[place/8]&(1<<(place%8)) != 0 }

// End returns a number above all of its places.
func (s PlaceSet) End() int { return 8 * len(s) }

// Add adds a place in the way that append would.
func (s PlaceSet) Add(place int) PlaceSet {
	for place >= s.End() {
		s = append(s, 0)
	}
	s[place/8] |= 1 << (place % 8)
	return s
}

// Without returns a new set of the places that another set lacks.
func (s PlaceSet) Without(other PlaceSet) PlaceSet {
	rest := bytes.Clone(s)
	for i := range min(len(s), len(other)) {
		rest[i] &^= other[i]
	}
	return bytes.TrimRight(rest, "\x00")
}
