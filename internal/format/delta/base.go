package delta

import (
	"bytes"
	"io"
	"sort"

	"github.com/quarrytide/tidemark/internal/format/schema"
)

const (
	// windowBytes is more than any row takes in either format.
	windowBytes = 3 * schema.MaxRowBytes
	// readBytes are read at once, so that they are still in the processor's cache when they are cut and copied.
	readBytes = 256 << 10
	// damagedRows is how many consecutive unreadable rows a search can skip.
	damagedRows = 4
	// A copy is given up once so much of it in a row has shown no key, since it may be terabytes of something else.
	mostBlindBytes = 8 * windowBytes
)

// Base cuts an earlier copy at given keys. It reads the copy once, from the start, and parses only a few of its
// keys. Whatever the copy holds, Base returns only rows that are in it. It is not safe for concurrent use.
type Base struct {
	*origin
	source io.Reader // nil once it has ended, or failed
	window rows
	next   int // the first row of the window that has not been passed
	blind  int // bytes since a key was last read
}

// NewBase returns a base that reads a copy's text from source. The copy is in the layout's format, and may have other columns.
func (l *Layout) NewBase(source io.Reader) *Base {
	b := &Base{origin: newOrigin(l), source: source, window: rows{text: make([]byte, 0, windowBytes)}}
	if b.fill() && b.readHeader(b.window.at(0)) {
		b.next++
	}
	return b
}

// Exhausted reports whether all rows have been passed.
func (b *Base) Exhausted() bool { return b.source == nil && b.next == b.window.len() }

// AppendRows appends the rows from one key to another, both included, and passes them and all before them.
// It leaves out the rest once dst has reached limit bytes. If stop is closed, it returns after its next read.
func (b *Base) AppendRows(stop <-chan struct{}, dst, firstKey, lastKey []byte, limit int) []byte {
	for b.fill() {
		from := b.search(b.next, func(key []byte) bool { return bytes.Compare(key, firstKey) >= 0 })
		b.next = b.search(from, func(key []byte) bool { return bytes.Compare(key, lastKey) > 0 })
		if len(dst) < limit {
			dst = append(dst, b.window.text[b.window.start(from):b.window.start(b.next)]...)
		}
		select {
		case <-stop:
			return dst
		default:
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
	left := b.window.len() - from
	hasReached := func(n int) bool {
		for i := from + n; i < min(from+n+damagedRows, b.window.len()); i++ {
			if key, err := b.keyOf(b.window.at(i)); err == nil {
				b.blind = 0
				return reached(key)
			}
		}
		return false
	}
	// Most windows lie wholly on one side of the key. Two rows say so, since one may be damaged.
	switch {
	case left > damagedRows && hasReached(0) && hasReached(1):
		return from
	case left > 2*damagedRows && !hasReached(left-1) && !hasReached(left-damagedRows-1):
		return from + left
	}
	return from + sort.Search(left, hasReached)
}

// fill reads on until the window has a row that has not been passed, and reports whether there is one.
func (b *Base) fill() bool {
	for w := &b.window; b.next == w.len() && b.source != nil; {
		unfinished := w.text[w.start(w.len()):]
		if len(unfinished) == windowBytes {
			unfinished = nil // it is too long to be a row
		}
		kept := copy(w.text, unfinished)
		n, err := io.ReadFull(b.source, w.text[kept:min(2*kept+readBytes, windowBytes)])
		b.blind += n
		if err != nil || b.blind > mostBlindBytes {
			b.source = nil
		}
		w.set(b.format, w.text[:kept+n])
		b.next = 0
	}
	return b.next < b.window.len()
}
