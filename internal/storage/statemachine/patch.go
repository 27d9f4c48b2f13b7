package statemachine

import (
	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/format/schema"
)

// Change says how a row's record follows from the one that the store has. Each record begins with its timestamp, and ends with its stored row.
// The first byte may have flags too, but is never 0xff.
type Change struct {
	Table    *schema.Table
	Base     base.Timestamp // of the old record
	Old, New schema.Row
}

// Patcher is a [Store] for which a row costs less if few of its cells have changed.
type Patcher interface {
	// Patch is Set for a row that exists. If the store has any other row than change.Old, the row becomes unreadable.
	Patch(key string, value []byte, change Change)
}

// SetRow writes a row's record, whether or not there is an old row.
func SetRow(s Store, key string, value []byte, change Change) {
	if p, ok := s.(Patcher); ok && change.Old != nil {
		p.Patch(key, value, change)
	} else {
		s.Set(key, value)
	}
}

// Splice is a [Change] for a caller that lacks the old row.
type Splice struct {
	Base               base.Timestamp
	OldBytes, NewBytes int    // of the rows
	Script             []byte // from [schema.Table.AppendSplice]
}

// Splicer is a [Patcher] that takes those too.
type Splicer interface {
	Splice(key string, value []byte, splice Splice)
}
