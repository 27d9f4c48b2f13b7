// Package columns packs a run of a table's rows as a block of typed, compressed columns, and turns a block
// into the text that an export has for those rows. A block says nothing of the format, and needs the table's definition.
//
//	block  = mark rows column...      the mark is the byte 'C'; a column for each of the table's, in order
//	column = [nulls] values           nulls only if the column is nullable: integers, 1 for each null, and then a count of the values
//	values = integers                 int64, timestamp in microseconds, date in days, bool
//	       | integers integers        decimal, uuid: the low 64 bits, then the high 64 less the sign of the low
//	       | places integers          float64: see floats.go
//	       | strings                  string, json, bytes: see strings.go
//
// Counts and lengths are unsigned LEB128. integers.go describes integers, and bytes.go the runs of bytes that everything ends in.
// The encoder tries the encodings that samples of the values favour, and keeps the shortest. It gives the same block for the same rows.
//
// The decoder trusts nothing: for any bytes it gives text or an error, in memory that is bounded by the length of the text.
// A block has no checksum of its own, so the caller checks the text.
package columns

import (
	"errors"
)

// Mark is the first byte of a block. No zstd frame begins with it.
const Mark = 'C'

// MaxTextBytes is the most text that a block may stand for.
const MaxTextBytes = 16 << 20

// ErrMalformed means that a block is cut short, exceeds a limit, or is not of the table or the length that was expected.
var ErrMalformed = errors.New("a block of columns is malformed")
