package admission

import (
	"cmp"
	"sync/atomic"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/format/schema"
)

// Widths guesses how large a table's next row will be, from those read lately.
// Tables that share an entry only spoil each other's guess.
type Widths [256]atomic.Int64

func (w *Widths) of(table base.TableID) *atomic.Int64 { return &w[int(table)%len(w)] }

// Guess assumes the worst of a table that has not been read.
func (w *Widths) Guess(table base.TableID) int64 {
	return cmp.Or(w.of(table).Load(), schema.MaxRowBytes)
}

// Note raises the guess at once, and lowers it slowly. A narrow row does not write to the entry, because all cores read it.
func (w *Widths) Note(table base.TableID, size int64) {
	if old := w.of(table).Load(); old == 0 || max(old, size) >= lightWeight {
		w.of(table).Store(max(1, size, old-old/8))
	}
}
