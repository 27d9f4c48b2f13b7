package backup

import (
	"bytes"
	"cmp"
	"container/heap"
	"encoding/binary"
	"io"
	"slices"
	"sort"

	"github.com/quarrytide/tidemark/internal/format/schema"
)

// overlay is the changes to some keys of a table. A restore merges them into the table's copy, so that the cluster loads each row once.
type overlay struct {
	spill    *spill
	table    *schema.Table
	rounds   [][]block // oldest first, and each in key order
	from, to []byte    // nil for the table's start and end
}

// divide gives some spans, which tile the table, their changes. It cuts those that have over partBytes of them.
// Where it cuts follows from the backup alone, so every shard and every run finds the same spans.
func (o overlay) divide(spans []span, partBytes int64) (divided []span, err error) {
	blocks := slices.Concat(o.rounds...)
	if len(blocks) == 0 {
		return spans, nil
	}
	slices.SortStableFunc(blocks, func(a, b block) int { return bytes.Compare(a.first, b.first) })
	var from []byte
	for _, s := range spans {
		var end []byte
		if s.to != nil {
			if end, err = o.table.RoutingKey(s.to); err != nil {
				return nil, err
			}
		}
		endsAt, changed := s.to, int64(0)
		for ; len(blocks) > 0 && (end == nil || bytes.Compare(blocks[0].first, end) < 0); blocks = blocks[1:] {
			if cut := blocks[0].first; changed >= partBytes && bytes.Compare(cut, from) > 0 {
				if s.to, err = o.table.AppendKeyJSON(nil, cut); err != nil {
					return nil, err
				}
				divided = append(divided, o.give(s, from, cut, changed))
				s.from, s.bytes, from, changed = s.to, 0, cut, 0
			}
			changed += int64(blocks[0].text)
		}
		s.to = endsAt
		divided, from = append(divided, o.give(s, from, end, changed)), end
	}
	return divided, nil
}

func (o overlay) give(s span, from, to []byte, changed int64) span {
	o.from, o.to = from, to
	s.changes, s.bytes = &o, s.bytes+changed
	return s
}

func (o *overlay) isPast(key []byte) bool { return o.to != nil && bytes.Compare(key, o.to) >= 0 }

// apply yields the rows that the overlay's keys have after the changes, given at least those that they had before. o may be nil, for no changes.
func (o *overlay) apply(rows io.Reader, yield func(row []byte) error) error {
	if o == nil {
		return eachLine(rows, yield)
	}
	next, err := o.begin()
	if err != nil {
		return err
	}
	// takeNext yields the latest change of the next key that has any.
	takeNext := func() error {
		if row := next[0].row; len(row) > 0 {
			if err := yield(row); err != nil {
				return err
			}
		}
		return next.pass(next[0].key)
	}
	err = eachLine(rows, func(row []byte) error {
		key, err := o.table.RoutingKey(row)
		if err != nil || bytes.Compare(key, o.from) < 0 || o.isPast(key) {
			return err
		}
		for len(next) > 0 {
			order := bytes.Compare(next[0].key, key)
			if order > 0 {
				break
			} else if err := takeNext(); err != nil || order == 0 {
				return err
			}
		}
		return yield(row)
	})
	for err == nil && len(next) > 0 {
		err = takeNext()
	}
	return err
}

func (o *overlay) begin() (all cursors, _ error) {
	for round, blocks := range o.rounds {
		first := sort.Search(len(blocks), func(i int) bool { return bytes.Compare(blocks[i].last, o.from) >= 0 })
		c := &cursor{overlay: o, round: round, blocks: blocks[first:]}
		if more, err := c.advance(); err != nil {
			return nil, err
		} else if more {
			all = append(all, c)
		}
	}
	heap.Init(&all)
	return all, nil
}

// cursor is at one of a round's changes. Its key and row stay valid when it moves on.
type cursor struct {
	*overlay
	round    int
	blocks   []block // that it has yet to read
	rest     []byte  // of the last that it has read
	key, row []byte
}

// advance reports whether the round has another change among the overlay's keys.
func (c *cursor) advance() (_ bool, err error) {
	for {
		if len(c.rest) == 0 {
			if len(c.blocks) == 0 || c.isPast(c.blocks[0].first) {
				return false, nil
			}
			if c.rest, err = c.spill.read(c.blocks[0]); err != nil {
				return false, err
			}
			c.blocks = c.blocks[1:]
		}
		c.key = c.field()
		c.row = c.field()
		if bytes.Compare(c.key, c.from) >= 0 {
			return !c.isPast(c.key), nil
		}
	}
}

func (c *cursor) field() []byte {
	length, n := binary.Uvarint(c.rest)
	field := c.rest[n : n+int(length)]
	c.rest = c.rest[n+int(length):]
	return field
}

// cursors is a heap, with the least key first, and of equal keys the latest round's.
type cursors []*cursor

func (h cursors) Len() int      { return len(h) }
func (h cursors) Swap(i, j int) { h[i], h[j] = h[j], h[i] }
func (h *cursors) Push(c any)   { *h = append(*h, c.(*cursor)) }

func (h cursors) Less(i, j int) bool {
	return cmp.Or(bytes.Compare(h[i].key, h[j].key), h[j].round-h[i].round) < 0
}

func (h *cursors) Pop() any {
	*h = (*h)[:len(*h)-1]
	return nil
}

// pass moves on every cursor that is at the least key.
func (h *cursors) pass(key []byte) error {
	for len(*h) > 0 && bytes.Equal((*h)[0].key, key) {
		if more, err := (*h)[0].advance(); err != nil {
			return err
		} else if more {
			heap.Fix(h, 0)
		} else {
			heap.Pop(h)
		}
	}
	return nil
}
