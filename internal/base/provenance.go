package base

import "fmt"

// Instant names the rows that a table had at some timestamp. The zero value stands for rows that are not known.
type Instant struct {
	Table string    `json:"table"`
	TS    Timestamp `json:"snapshot_ts,string"`
}

// NoRows is the instant from which a whole copy leads.
var NoRows = Instant{Table: "an empty table"}

func (i Instant) String() string {
	if i.TS == 0 {
		return i.Table
	}
	return fmt.Sprintf("%s at %d", i.Table, i.TS)
}

// Step says which rows a file from pull leads from, and to. The zero value is for a file of which nothing is known.
type Step struct {
	From Instant `json:"from,omitzero"`
	To   Instant `json:"to,omitzero"`
}

// Provenance is what is known of a file. Parts is zero unless its step takes several files, of which it is number Part.
type Provenance struct {
	Step
	Part, Parts int
}
