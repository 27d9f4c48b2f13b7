package delta

import (
	"bytes"
	"io"
	"sort"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/format/schema"
)

const (
	// windowBytes is more than any row takes in either format.
	windowBytes = 3 * schema.MaxRowBytes
	// damagedRows is how many consecutive unreadable rows a search can skip.
	damagedRows = 4
)

// Base cuts an earlier copy at given keys. It reads the copy once, from the start, and parses only a few of its
// rows. Whatever the copy holds, Base returns only rows that are in it. It is not safe for concurrent use.
type Base struct {
	table  *schema.Table
	format base.Format
	source io.Reader // nil once it has ended, or failed
	window rows      // without hashes
	next   int       // the first row of the window that has not been passed
}

// NewBase returns a base that reads a copy's text from source.
func NewBase(table *schema.Table, format base.Format, source io.Reader) *Base {
	b := &Base{table: table, format: format, source: source, window: rows{text: make([]byte, 0, windowBytes)}}
	if b.fill() && bytes.Equal(b.window.at(0), table.Header(format)) {
		b.next++
	}
	return b
}

// Exhausted reports whether all rows have been passed.
func (b *Base) Exhausted() bool { return !b.fill() }

// AppendRows appends the rows from one key to another, both included, and passes them and all before them.
// It leaves out the rest once dst has reached limit bytes.
func (b *Base) AppendRows(dst, firstKey, lastKey []byte, limit int) []byte {
	for b.fill() {
		from := b.search(b.next, func(key []byte) bool { return bytes.Compare(key, firstKey) >= 0 })
		b.next = b.search(from, func(key []byte) bool { return bytes.Compare(key, lastKey) > 0 })
		if len(dst) < limit {
			dst = append(dst, b.window.text[b.window.start(from):b.window.start(b.next)]...)
		}
		if b.next < b.window.len() {
			break
		}
	}
	return dst
}

// search returns the first row of the window, from a given row on, whose key has been reached. A row
// that cannot be read is treated like the next one that can, and is passed over if there is none.
func (b *Base) search(from int, reached func(key []byte) bool) int {
	return from + sort.Search(b.window.len()-from, func(n int) bool {
		for i := from + n; i < min(from+n+damagedRows, b.window.len()); i++ {
			if key, err := keyOf(b.table, b.format, b.window.at(i)); err == nil {
				return reached(key)
			}
		}
		return false
	})
}

// fill reads on until the window has a row that has not been passed, and reports whether there is one.
func (b *Base) fill() bool {
	for w := &b.window; b.next == w.len() && b.source != nil; {
		unfinished := w.text[w.start(w.len()):]
		if len(unfinished) == windowBytes {
			unfinished = nil // it is too long to be a row
		}
		kept := copy(w.text, unfinished)
		n, err := io.ReadFull(b.source, w.text[kept:windowBytes])
		if err != nil {
			b.source = nil
		}
		w.text, b.next = w.text[:kept+n], 0
		w.ends = appendRowEnds(w.ends[:0], b.format, w.text)
	}
	return b.next < b.window.len()
}
