package standing

import (
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/format/schema"
)

//go:generate go tool msgp -file header.go -o codec_gen.go -io=false -tests=false -unexported
//msgp:shim schema.Projection as:string using:string/schema.Projection

// Kind names one copy of a table.
type Kind struct {
	Table    base.TableID
	Revision base.Revision
	Order    string // as [OrderName] gives it
}

// Header says what a file has.
type Header struct {
	Kind Kind
	Span base.Span
	// Projections are those by which each row has been measured.
	Projections []schema.Projection
	Totals      base.Totals    // of its rows, with all columns
	RowBytes    int64          // as they are stored
	Newest      base.Timestamp // no write to its range had been later
	Columns     bool           // its rows are packed as columns
	Built       time.Time
	// Ends has the offset at which each [region] ends.
	Ends []int64
}
