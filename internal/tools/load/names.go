package load

import (
	"strings"
	"unicode"

	"golang.org/x/text/unicode/norm"
)

// noColumn stands for a field that goes nowhere.
const noColumn = -1

// names finds columns by what a file calls them.
type names struct {
	list   []string
	exact  map[string]int
	folded map[string]int // noColumn where two columns fold alike
}

func newNames(list []string) *names {
	n := &names{list: list, exact: map[string]int{}, folded: map[string]int{"": noColumn}}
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
	if i, ok := n.folded[fold(string(name))]; ok {
		return i
	}
	return noColumn
}

// count returns how many different columns a header names.
func (n *names) count(header [][]byte) int {
	found := map[int]bool{noColumn: true}
	for _, name := range header {
		found[n.find(name)] = true
	}
	return len(found) - 1
}
