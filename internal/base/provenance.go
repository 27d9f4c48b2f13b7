package base

import (
	"fmt"
	"strconv"
	"strings"
)

// Instant names the rows that a table had at some timestamp. The zero value stands for rows that are not known.
type Instant struct {
	Table string `json:"table"`
	// Slice stands for the conditions that were asked of the rows, and is empty if there were none.
	Slice string    `json:"slice,omitempty"`
	TS    Timestamp `json:"snapshot_ts,string"`
}

// NoRows is the instant from which a whole copy leads.
var NoRows = Instant{Table: "an empty table"}

func (i Instant) String() string {
	if i.TS == 0 {
		return i.Table
	}
	return fmt.Sprintf("%s%d", i.prefix(), i.TS)
}

func (i Instant) prefix() string {
	if i.Slice == "" {
		return i.Table + " at "
	}
	return fmt.Sprintf("%s (slice %s) at ", i.Table, i.Slice)
}

// MayFollow reports whether a text is the [Instant.String] of [NoRows], or of the same table and slice at no later a timestamp.
func (i Instant) MayFollow(text string) bool {
	digits, isSame := strings.CutPrefix(text, i.prefix())
	ts, err := strconv.ParseUint(digits, 10, 64)
	return text == NoRows.String() || isSame && err == nil && Timestamp(ts) <= i.TS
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
