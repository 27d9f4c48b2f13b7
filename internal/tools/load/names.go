package load

import (
	"bytes"
	"slices"
	"strings"
	"unicode"

	"golang.org/x/text/unicode/norm"
)

// noColumn stands for a field that goes nowhere.
const noColumn = -1

// names finds columns by what a file calls them.
type names struct {
	list    []string
	exact   map[string]int
	folded  map[string]int  // noColumn where two columns fold alike
	outdone map[string]bool // see [names.preferExact]
}

func newNames(list []string) *names {
	n := &names{list: list, exact: map[string]int{}, folded: map[string]int{"": noColumn}, outdone: map[string]bool{}}
	for i, name := range list {
		n.exact[name] = i
		key := fold(name)
		if _, taken := n.folded[key]; taken {
			i = noColumn
		}
		n.folded[key] = i
	}
	return n
}

// fold makes "Created At", "createdAt" and "created_at" alike.
func fold(name string) string {
	return strings.Map(func(r rune) rune {
		if unicode.IsSpace(r) || r == '_' || r == '-' || r == '\ufeff' {
			return -1
		}
		return unicode.ToLower(r)
	}, norm.NFC.String(name))
}

func sameName(a, b string) bool { return fold(a) == fold(b) }

func (n *names) has(name []byte) bool {
	_, ok := n.exact[string(name)]
	return ok
}

// find returns the column that name means, or noColumn.
func (n *names) find(name []byte) int {
	if i, ok := n.exact[string(name)]; ok {
		return i
	}
	if i, ok := n.folded[fold(string(name))]; ok && !n.outdone[string(name)] {
		return i
	}
	return noColumn
}

// preferExact takes some names that stand side by side. One that only resembles a column
// means none from now on, if another is exactly that column's, as with _id beside id.
func (n *names) preferExact(given [][]byte) {
	for _, name := range given {
		if n.has(name) {
			continue
		}
		if i := n.find(name); i != noColumn && slices.ContainsFunc(given, func(other []byte) bool { return string(other) == n.list[i] }) {
			n.outdone[string(name)] = true
		}
	}
}

// finder finds the columns of one record after another. Most have the names of the one before.
type finder struct {
	known   *names
	last    [][]byte
	columns []int
}

func (f *finder) columnsOf(fields []field) []int {
	if !slices.EqualFunc(fields, f.last, func(a field, name []byte) bool { return bytes.Equal(a.name, name) }) {
		f.last, f.columns = f.last[:0], f.columns[:0]
		for _, a := range fields {
			f.last, f.columns = append(f.last, a.name), append(f.columns, f.known.find(a.name))
		}
	}
	return f.columns
}

// count returns how many different columns a header names.
func (n *names) count(header [][]byte) int {
	found := map[int]bool{noColumn: true}
	for _, name := range header {
		found[n.find(name)] = true
	}
	return len(found) - 1
}
