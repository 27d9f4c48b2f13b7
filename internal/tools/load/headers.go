package load

// Where files have been joined, a second header stands among the rows, perhaps with its names in another order or spelling.
// A table of text could take it for a row, and would then take the rows below it with their values swapped.

import (
	"bytes"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"
)

// longestName bounds the text that is compared with the columns' names.
const longestName = 1 << 10

var (
	errSecondHeader = strayError("it repeats the header, or is the header of a file that was joined to this one")
	errSecondMark   = strayError("it starts with a byte-order mark, as a file that was joined to this one does")
	errOtherHeader  = strayError("it may be the header of a file that was joined to this one, with other names for the columns")
)

// initials is a quick test that text cannot be one of some names, however it is spelt.
type initials [256]bool

func initialsOf(names []string) (may initials) {
	for b := range may {
		folded := fold(string(rune(b)))
		may[b] = b >= utf8.RuneSelf || folded == "" || slices.ContainsFunc(names, func(name string) bool {
			name = fold(name)
			return name == "" || name[0] == folded[0] || name[0] >= utf8.RuneSelf
		})
	}
	return may
}

// namesMost reports whether some texts name a column of the key, and most of them name different columns.
func (r *reading) namesMost(texts [][]byte) bool {
	namesKey := func(text []byte) bool {
		i := r.names.find(text)
		return i != noColumn && slices.Contains(r.def.PrimaryKey, r.def.Columns[i].Name)
	}
	return slices.ContainsFunc(texts, namesKey) && 2*r.names.count(texts) > len(texts)
}

// resemblesHeader reports whether the fields of a record could be a header of the table.
func (c *converter) resemblesHeader(fields []field) bool {
	mayNameKey := func(f field) bool { return len(f.text) > 0 && len(f.text) < longestName && c.initials[f.text[0]] }
	if c.layout.headerLine == nil || !slices.ContainsFunc(fields, mayNameKey) {
		return false
	}
	var texts [][]byte
	columns := c.columnsOf(fields)
	for i, f := range fields {
		// Under a name that the table lacks, a header may have anything.
		if columns[i] != noColumn || c.names.find(f.text) != noColumn {
			texts = append(texts, f.text[:min(len(f.text), longestName)])
		}
	}
	return c.namesMost(texts)
}

// resemblesOtherHeader reports whether a record could be a header in which the key has been renamed. Such a record has nothing but words,
// and most of them name columns, or it starts with a byte-order mark as a file does. One name shows nothing, since Manager is also a title.
// Nor do two in their own places, as in test,First,Last.
func (c *converter) resemblesOtherHeader(fields []field) bool {
	notName := func(f field) bool {
		return !isWords(bytes.TrimPrefix(f.text, []byte(byteOrderMark))) && !c.names.has(f.text)
	}
	if c.layout.headerLine == nil || len(fields) < 2 || slices.ContainsFunc(fields, notName) {
		return false
	}
	var texts [][]byte
	var moved bool
	columns := c.columnsOf(fields)
	for i, f := range fields {
		if named := c.names.find(f.text); named != noColumn {
			texts, moved = append(texts, f.text), moved || named != columns[i]
		}
	}
	named := c.names.count(texts)
	return bytes.HasPrefix(fields[0].text, []byte(byteOrderMark)) || 2*named > len(fields) && (moved || named > 2)
}

// isWords reports whether text has letters, and nothing else that a heading is unlikely to have.
func isWords(text []byte) bool {
	other := func(r rune) bool {
		return !unicode.IsLetter(r) && !unicode.IsMark(r) && !strings.ContainsRune(" _-./()#\r\n", r)
	}
	return len(text) < longestName && !bytes.ContainsFunc(text, other) && bytes.ContainsFunc(text, unicode.IsLetter)
}
