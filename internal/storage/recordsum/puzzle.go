package recordsum

// Clue is a version that a record may have had. A wrong one does no harm.
type Clue struct {
	Key   string
	Value []byte // empty for a deletion
}

// Puzzle gathers clues, each of them once.
type Puzzle map[digest]Clue

// Add takes a clue.
func (p Puzzle) Add(c Clue) {
	if len(c.Value) > 0 {
		p[hash(c.Key, c.Value)] = c
	}
}

// Solve returns the records that have a sum, or false if the clues lack one.
func (p Puzzle) Solve(sum Sum) (map[string][]byte, bool) {
	records, found := map[string][]byte{}, empty()
	for d, c := range p {
		if _, listed := sum.find(d); listed {
			records[c.Key] = c.Value
		}
	}
	for key, value := range records {
		found.toggle(key, value)
	}
	return records, found.Equal(sum)
}
