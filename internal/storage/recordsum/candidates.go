package recordsum

// Candidate is a version that a record may have had. A wrong one does no harm.
type Candidate struct {
	Key   string
	Value []byte // empty for a deletion
}

// CandidateSet gathers candidates, each of them once.
type CandidateSet map[digest]Candidate

// Add takes a candidate.
func (p CandidateSet) Add(c Candidate) {
	if len(c.Value) > 0 {
		p[hash(c.Key, c.Value)] = c
	}
}

// Solve returns the records that have a sum, or false if the candidates lack one.
func (p CandidateSet) Solve(sum Sum) (map[string][]byte, bool) {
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
