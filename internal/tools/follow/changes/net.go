package changes

import (
	"cmp"
	"slices"
	"strings"

	"github.com/quarrytide/tidemark/internal/format/schema"
)

// Kind says what a [Write] needs.
type Kind uint8

// The kinds of writes.
const (
	Delete Kind = iota
	Put
	// Patch has a row without its kept columns, whose values are in the row that had the same key all along.
	Patch
	// Move has a row without its kept columns, whose values are in the row that had the key Base before the changes.
	Move
	// Unknown has only a key. The changes do not tell what its row holds.
	Unknown
)

// Write is the net effect of some changes on one key.
type Write struct {
	Table *Table
	Key   string
	Kind  Kind
	Row   schema.Row
	Kept  []int
	Base  string
}

// Net returns one write for each key that some pieces change, in the order of tables and keys, and the tables to empty first.
//
// The writes may be made in any order, and again after a crash, even by other cuts of the stream. Rows may then be ahead of the stream,
// so that a Patch finds no row, and is skipped since a later change covers it. But the base of a Move cannot be trusted then: see [Ahead].
func Net(pieces []Piece) (_ []Write, truncated []*Table) {
	rows := 0
	for i := range pieces {
		rows += pieces[i].Rows
	}
	n := net{writes: make([]Write, 0, rows), places: make(map[rowKey]int, rows)}
	for i := range pieces {
		for j := range pieces[i].Changes {
			n.add(&pieces[i].Changes[j])
		}
		for _, t := range pieces[i].Truncated {
			n.forget(t)
			if !slices.Contains(truncated, t) {
				truncated = append(truncated, t)
			}
		}
	}
	slices.SortFunc(n.writes, func(a, b Write) int {
		if a.Table != b.Table {
			return cmp.Compare(a.Table.OID, b.Table.OID)
		}
		return strings.Compare(a.Key, b.Key)
	})
	return n.writes, truncated
}

type rowKey struct {
	table *Table
	key   string
}

type net struct {
	writes []Write
	places map[rowKey]int
}

func (n *net) add(c *Change) {
	w := Write{Table: c.Table, Key: c.Key, Kind: Put, Row: c.Row}
	if c.Row == nil {
		w.Kind = Unknown
	} else if len(c.Kept) > 0 {
		n.complete(&w, c)
	}
	if c.Old != "" && c.Old != c.Key {
		n.set(Write{Table: c.Table, Key: c.Old, Kind: Delete})
	}
	if c.Key != "" {
		n.set(w)
	}
}

// complete takes a change's kept values from the earlier changes of its row, as far as those have them.
func (n *net) complete(w *Write, c *Change) {
	place, changed := n.places[rowKey{c.Table, c.Old}]
	earlier := Write{Kind: Patch, Row: c.Row, Kept: c.Kept, Base: c.Old}
	if changed {
		earlier = n.writes[place]
	}
	if c.Old == "" || earlier.Row == nil { // an update that brings a row into a row filter is sent as an insert
		w.Kind, w.Row = Unknown, nil
		return
	}
	w.Kept = c.Kept
	if changed {
		w.Row = c.Table.fill(c.Row, earlier.Row, c.Kept)
		w.Kept = slices.DeleteFunc(slices.Clone(c.Kept), func(column int) bool { return !slices.Contains(earlier.Kept, column) })
	}
	if len(w.Kept) > 0 {
		w.Kind, w.Base = earlier.Kind, earlier.Base
	}
	if w.Kind == Patch && c.Old != c.Key {
		w.Kind = Move
	}
}

func (n *net) forget(t *Table) {
	n.writes = slices.DeleteFunc(n.writes, func(w Write) bool { return w.Table == t })
	clear(n.places)
	for place, w := range n.writes {
		n.places[rowKey{w.Table, w.Key}] = place
	}
}

func (n *net) set(w Write) {
	key := rowKey{w.Table, w.Key}
	if place, changed := n.places[key]; changed {
		n.writes[place] = w
		return
	}
	n.places[key] = len(n.writes)
	n.writes = append(n.writes, w)
}

// Complete makes a Put of a Patch or a Move, given the row that has its kept values.
func (w *Write) Complete(base schema.Row) {
	w.Kind, w.Row, w.Kept = Put, w.Table.fill(w.Row, base, w.Kept), nil
}

// AppendSet appends the JSON object of the columns that a Patch sets. It appends nothing if there are none.
func (w *Write) AppendSet(dst []byte) []byte {
	separator, rest := byte('{'), []byte(w.Row)
	for i, c := range w.Table.Columns {
		var cell []byte
		cell, rest = w.Table.Schema.CutCell(i, rest)
		if c.Nullable && !slices.Contains(w.Kept, i) {
			dst, _ = w.Table.Schema.AppendAssignment(append(dst, separator), schema.Assignment{Place: i, Cell: cell})
			separator = ','
		}
	}
	if separator == ',' {
		dst = append(dst, '}')
	}
	return dst
}
